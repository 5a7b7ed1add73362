# `RESTART`, or a `setval` after a sale of its own, set a sequence back below acknowledged sales

**State:** mended

**Scripts:** `xseq-old-snapshot-still-sets-a-sequence-back.py`, whose case "nextval apart" is [open](old-snapshot-misses-numbers-drawn-apart.md)

**Found by** an independent tester of the fix of [repair-from-an-old-snapshot](repair-from-an-old-snapshot.md), which had missed these.

**How it showed.** A block began, another client sold 4, 5 and 6, and the block restarted the sequence at its snapshot's maximum plus one. Or the block first sold one itself, and then ran `setval(s, max(number) + 2)`. The numbers were sold again.

**Cause.** `RESTART` was not compared with the snapshot. Neither was a `setval` beyond the transaction's own draw, which was taken for a range.

**Fix.** `RESTART` with a value gets the check of a `setval`, behind a barrier. A `setval` is a range only if it gives back nothing that was drawn from the newest lease.

**Test.** In `data::sequences_set`: `a_sequence_is_not_restarted_below_sales_that_the_snapshot_misses` and `a_sale_of_its_own_does_not_let_a_transaction_set_a_sequence_back_below_later_ones`, which failed before.

**Cost.** In a transaction that has used a table, `RESTART` with a value costs a barrier and up to two entries in the log. If it goes back beside sales to that table it gets `40001`, even for a constant, until the table is locked first.
A bare `RESTART`, and READ COMMITTED with locking on, are as before.
