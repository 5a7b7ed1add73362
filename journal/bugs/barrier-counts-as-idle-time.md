# The wait for a barrier counted as idle time

**State:** mended

**Scripts:** `barrier-counts-as-idle-time.py`

**Found by** an independent test of clients.

**How it showed.** With an `idle_in_transaction_session_timeout` of 250 ms, a busy client got `25P03` while the leader was paused.

**Cause.** The gateway held the statement back, while the backend kept the timer.

**Fix.** The backend gets a Flush as that wait begins, which stops its timer. A timer in the gateway would not know of `SET LOCAL`.

**Test.** `the_wait_for_a_barrier_does_not_count_as_idle_time` in the gateway.

**Cost.** One more write for each statement of a block whose session has that timeout, or that has run a `SET`.

**What remains.** A timeout that only a function has set, for its transaction, still counts that wait.
