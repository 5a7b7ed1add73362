# A number was issued twice after a sequence was reset under a table lock

**State:** mended

**Scripts:** `row-lock-lets-a-sale-slip-past-setval-and-repeats-a-number.py`

**How it showed.** A sale drew a number, the sequence was reset, and the sale then took a row or advisory lock and committed.

**Cause.** That lock moved the snapshot past the reset, since no table had changed. Sequences did not count as used.

**Fix.** Appliers record each `setval`, and a snapshot does not move past one of a sequence that the transaction has drawn from.

**Test.** `a_snapshot_does_not_move_past_a_setval_of_a_sequence_that_it_has_drawn_from`, in `transactions/snapshots.rs`.

**Cost.** Such a sale gets `40001`.

**Independent attack.** Serial and identity columns, `setval` and `RESTART`, and a row, table or advisory lock afterwards, with locking on and off. The sale and the
reset never both committed.
