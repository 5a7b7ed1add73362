# Each rerun of a statement had a new `statement_timeout`

**State:** mended

**Scripts:** none

**Found by** its authors, by reading.

**How it showed.** A statement of 2 s that lost once succeeded after 4 s, under a timeout of 3 s.

**Cause.** The timer is the backend's, and the gateway sends the statement again.

**Fix.** From its second attempt on, a unit ends with `57014` once it has taken as long as all its statements may (`conversation/time_limit.rs`). The backend sends the tags of a batch together, so the gateway cannot time each statement.

**Test.** `clients::clocks::all_attempts_at_a_statement_share_its_timeout`.

**Cost.** A rerun's wait for a turn or a backend counts too.

**What remains.** A unit whose text names `statement_timeout` or `RESET` has no such limit. `lock_timeout` is still for each wait.
