# At REPEATABLE READ, a conflict that PostgreSQL lacks could be caught

**State:** mended

**Scripts:** none

**Found by** `interleavings::row_locks::with_one_snapshot`, in 2 of 478 runs of one pass. Earlier passes had not met the order that it takes.

**How it showed.** An optimistic seller lost at its `COMMIT`, and its retry took locks and waited for a rival's `FOR SHARE`. When that rival had committed, the seller's `UPDATE` got `40001` within a savepoint.
The program caught it, and committed a sale without its quota. PostgreSQL makes that write.

**Cause.** A transaction with one snapshot could catch any `40001`, since on PostgreSQL it can. That was harmless while a rival that only locked the row made it lose at `COMMIT`. Such a loss now comes at the statement.

**Fix.** A `40001` that the extension raises fails the transaction at every level, however it is caught (`caught_conflicts.rs`). PostgreSQL's own can still be caught at REPEATABLE READ.

**Test.** `transactions::caught_errors::at_repeatable_read_a_conflict_that_postgresql_lacks_cannot_be_caught`. The interleavings are unchanged.

**Cost.** A program at that level which catches such a conflict must retry its whole transaction.
