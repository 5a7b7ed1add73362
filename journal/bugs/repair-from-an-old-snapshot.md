# `setval(s, max(id))` in a transaction block set the sequence back below acknowledged sales

**State:** mended

**Scripts:** `core-repair-from-an-old-snapshot-repeats-numbers.py`

**Found by** an independent tester of the core.

**How it showed.** One client began a block and ran a query. Another sold 4, 5 and 6. The first one's repair returned 3, and those numbers were sold again, even on one member. PostgreSQL at its default level returns 6.

**Cause.** The maximum is read at the snapshot, but the sequence is set at once, and nothing compared the two.

**Fix.** Before a `setval` moves the mark back, it asks the group whether any table that its transaction has used was written after the snapshot (`sequences/ranges.rs`). If so, a repair leaves the mark where it is.
Any other `setval`, as one whose value came through a variable, gets `40001` if somebody has also drawn from the sequence. So does one that commits with its transaction, as under a lock on some other table.

The repair still returns the maximum of its snapshot. A number beyond the mark that another client has inserted by hand since the snapshot is not covered by it, as with any stale read.

**Test.** In `data::sequences_set`: `a_sequence_is_not_set_back_below_sales_that_the_snapshot_misses` and `a_lock_on_another_table_does_not_let_a_sequence_be_set_back_below_sales`, which failed before.

**Cost.** Up to two more entries in the log for a `setval` that goes back in a transaction that has used a table. Beside other writers, a gap or `40001`. With none, nothing changes.

**Attacked** by an independent tester, who found that a transaction [lost to its own earlier `setval`](second-setval-loses-to-the-first.md), and that [`RESTART`, and a `setval` after a sale of its own](restart-from-an-old-snapshot.md), were not checked. Those are mended.
Sales that [draw in a transaction of their own](old-snapshot-misses-numbers-drawn-apart.md) are still missed by all but a repair.

**Rejected.** `40001` for a repair too: beside steady sales it would never succeed.
