# A queue for a shared lock was taken for a deadlock

**State:** mended

**Scripts:** `queue-for-a-shared-advisory-lock-is-taken-for-a-deadlock.py`

**How it showed.** One of three transactions got `40P01`, where PostgreSQL lets one pass the queue and all commit.

**Cause.** A member reported those ahead in a queue as it did holders.

**Fix.** It reports the two apart. If a cycle passes through the mere order of a queue, the lock manager has that member grant the lock out of turn. That holds for any of PostgreSQL's locks.

**Test.** `transactions::crowds::a_cycle_that_only_the_order_of_a_members_queue_closes_is_no_deadlock`.

**Cost.** Such a cycle stands for one more probe, 400 ms. The lock protocol has two more messages, and the extension two more functions.

**Independent attack.** For 35 s, twelve clients mixed row locks, shared and exclusive advisory locks, `LOCK TABLE` and `ALTER TABLE` on three members. No transaction took over 3.5 s, and all sums were right. Whether a job's worker passed a queue was not observed.
