# A transaction's second `setval` got `40001` because of its first

**State:** mended

**Scripts:** `xseq-second-setval-loses-to-the-first.py`

**Found by** an independent tester of the fix of [repair-from-an-old-snapshot](repair-from-an-old-snapshot.md), which caused it.

**How it showed.** A job reset its own line counter twice in one transaction, and read a table that others were writing. The second reset failed, and so did every retry.

**Cause.** To learn whether anybody had drawn since the snapshot, it asked about the drawers' key, which its own first `setval` had claimed.

**Fix.** The first attempt at a `setval` has that claim certified from the snapshot. If it wins, nobody has drawn up to its position, and the transaction's next `setval` asks from there. If it loses, it goes on as before.

**Test.** In `data::sequences_set`: `a_setval_does_not_lose_to_an_earlier_one_of_its_own_transaction`, which failed before. `an_earlier_setval_of_its_own_does_not_hide_a_sale_from_a_transaction` is for what must still hold.

**Cost.** One more entry in the log for a `setval` of a sequence that others have used since its snapshot.

**Rejected.** Always asking from the last `setval`: one that went forward would hide the sales before it.
