# An optimistic sale commits without the write that lost

**State:** mended

**Scripts:** `optimistic-sale-commits-without-the-write-that-lost.py` (K17)

**Found by** the independent recorder, which was then relaxed, and again by an independent trial of the known bugs.

**How it showed.** A savepoint or `EXCEPTION WHEN others` caught PostgreSQL's `40001`. Two seats were booked, and one was counted. `de37ec2` got it right.

**Cause.** A caught conflict failed the transaction only at READ COMMITTED. An optimistic program has asked for speed, and not for REPEATABLE READ's rules.

**Fix.** It fails an optimistic transaction too. We did not exempt one that names REPEATABLE READ, since `AND CHAIN` and pools name the level by themselves.

**Test.** `transactions::one_snapshot::an_optimistic_sale_does_not_commit_without_the_write_that_lost`, which failed on `b3742c03`.

**Cost.** Such a transaction must be retried whole.
