# The queue for a row's lock had no bound

**State:** mended

**Scripts:** `queue-for-a-locked-train-has-no-bound.py` (K278)

**Found by** an independent test of 0.2.0 at its limits.

**How it showed.** 6,000 buyers came while a sale held its row for 3 s. Newcomers after its commit waited 26 s, and nobody got `53000`.

**Cause.** Only the queue for turns was counted. A waiter in a lane needs no backend, so the pool did not limit it either.

**Fix.** Each member counts its lanes' waiters for each row, and refuses them by the rule for turns while that queue moves. Those who have found it standing behind one holder are never refused, as on PostgreSQL.
In the script all 6,000 are now served, and the newcomers are refused after 0.1 s.

**Test.** `transactions::lane_locks::a_crowd_behind_one_holder_is_served_and_a_newcomer_to_it_is_refused`, and those of `gateway/src/hot/lock_queues.rs`.

**Cost.** A refusal takes 50 ms, since a shorter wait is not counted. Each request of a lane sets a timer, which has not been measured.

**What remains.** A transaction's later statement is counted but never refused, because `53000` says that nothing has run. The same goes for one that has drawn from a sequence.
