# An optimistic `setval` sold numbers again

**State:** mended

**Scripts:** `optimistic-setval-sells-numbers-again.py` (K18)

**Found by** an independent check of the known bugs. `de37ec2` got it right.

**How it showed.** `setval(s, max(n))` went by a snapshot that missed acknowledged sales. The buyers got 1, 2, 3 and 2.

**Cause.** [The guards had been deleted](old-snapshot-misses-numbers-drawn-apart.md), since PostgreSQL does the same at REPEATABLE READ.

**Fix.** A `setval` or `RESTART` that goes back passes a barrier, and gets `40001` if a table that its transaction has read was written since. That takes a sign that the two belong together:
another writer has drawn, or the table owns the sequence or has it in a default (`sequences/going_back.rs`). Unlike at `de37ec2`, a sequence that the transaction has altered is checked too.

**Left.** [A sequence that no table names](old-maximum-sets-back-an-untied-sequence.md), whose numbers are drawn in transactions that write nothing. Failing on the written table alone would starve every job that resets a counter of its own beside sales.

**Cost.** A barrier for such a call. REPEATABLE READ, and reads that are not `synchronized`, get this `40001` too.

**Test.** `data::sequences_set::a_maximum_from_an_old_snapshot_sets_no_sequence_back`.
