# Those who have lost a hot row wait for it for seconds

**State:** mended

**Scripts:** `interlock bench hot-sale --default-mode --services 40`

**Found by:** a trace of that benchmark's turns, places and backends, at `f4f4dea6`.

**How it showed.** `hot-sale` sold 20 to 400 a second for its first five seconds, and 1,100 afterwards. In some runs commits got no answer within the driver's 5 s: 28 in one, and 481 in another.

**Cause.** Two things, both at the moment when a crowd comes. About 170 transactions queued for the row's lock before it was hot. All had lost with the first commit, but each heard so only when it got the lock, which came to one of them after each convoy of 45 ms. And `SELECT sell(...)` may ride only once it has been seen to write the row. Until then its reruns queued for turns, 15 to 50 ms each, with the convoys behind them.

**Fix.** [A writer that has lost is told at once](../../crates/gateway/src/hot/README.md#writers-that-have-lost), and one that waits for a turn gets in line as soon as it may. The first fix alone made it worse, since it filled the queue for turns sooner. With both, the first three seconds sold 605, 1,500 and 1,560 on a busy machine.

**Test.** `transactions::overtaking::a_writer_that_has_lost_does_not_wait_for_the_next_holder`. The move to a convoy has none, since no test can hold a turn.

**Cost.** A timer for each first statement that asks for locks in a lane. The early `40001` of a backend has no detail.

**An independent attack** found that at REPEATABLE READ a transaction could not commit once it had caught the early error, which counted as ours and not PostgreSQL's. That is mended. 135 other stories ended as before.
