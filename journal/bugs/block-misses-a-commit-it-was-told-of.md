# A block was told `committed`, and then missed the row

**State:** mended

**Scripts:** none

**Found by** an independent tester of clients and connectors.

**How it showed.** With locking off, `interlock.outcome()` in a transaction block said `committed`, and the next statement did not find the booking. Most drivers open a block by themselves.

**Cause.** The block's one snapshot was older than the answer.

**Fix.** After any answer the snapshot moves forward, as it does after a lock. It cannot if the client asked for `REPEATABLE READ`, or has already read a table that has changed since. Then the block keeps its snapshot, as for every other read.

**Test.** `transactions::outcomes::a_block_that_is_told_of_a_commit_sees_it`, which failed before.

**Cost.** None.

**Independent attack.** A tester asked for an outcome in ten kinds of block, 25 times on a slowed member, and between a read and a write of a row that had changed. No update was lost, and the snapshot stayed only at `REPEATABLE READ`, after a read of a changed table, or when it had been exported.
