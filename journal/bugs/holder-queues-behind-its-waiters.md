# A row's holder queued for a backend behind its own waiters

**State:** mended

**Scripts:** `holder-of-a-row-queues-for-a-backend-behind-its-waiters.py` (K270)

**Found by** an independent test of 0.2.0 at its limits.

**How it showed.** A transaction had updated a row in a lane, and sent `SAVEPOINT`. That was answered after 279 s, because 200 buyers who waited for the row had all backends, and the head of the queue.

**Cause.** The search for deadlocks has no edge for a wait for the pool, and the pool evicted only one or two every 5 s.

**Fix.** A transaction that has run in a lane is rolled back once a shortage has kept it from a backend for 6 s. It is run again if its client has seen nothing of it, and otherwise gets `40001`. That breaks the cycle, as the search would.

**Test.** `transactions::lane_returns::a_rows_holder_does_not_wait_for_ever_behind_its_own_waiters` had no answer in 120 s on 0.2.0.

**Cost.** The deadline does not know who is in a cycle. It rolls back all who have waited that long, perhaps the holder too, where PostgreSQL would have served them all. An edge would spare most of them.

**Independent attack.** The first version ran nothing again, so 60 of 150 single statements that a `TRUNCATE` had driven from their lane got `40001`
(`waiting-statements-get-40001-after-a-truncate-of-another-table.py`). Its test is `a_statement_that_gets_no_backend_to_leave_its_lane_is_run_again`.
