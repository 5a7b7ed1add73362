# With locking on, a `setval` that only went forward failed the sales in flight

**State:** mended

**Scripts:** `xseq-forward-setval-fails-sales-with-locking-on.py`

**Found by** an independent tester of the fix of [voided-lease-is-drawn-after-setval](voided-lease-is-drawn-after-setval.md), which caused it.

**How it showed.** A block inserted a row with a serial number. Another client ran `setval(s, 1000000)`. The block's `COMMIT` got `40001`, which a program that never retries does not expect.

**Cause.** Every `setval` but a range claimed the key of all drawers, for the sake of those whose member had not applied it.

**Fix.** With locking on, a draw follows a barrier, so it either knows of the `setval` or came before it. A `setval` that does not go below the mark gives no number back, and now claims only a second key.
That is shared by those who draw without a barrier, as with `interlock.consistency = local`.

One that goes below the mark still fails the drawers in flight, whose numbers it may give back. So does a forward one with locking off, where nothing tells a draw before it from one on a member that is behind.

**Test.** In `data::sequences_set`: `with_locking_on_a_sale_in_flight_outlives_a_setval_that_gives_nothing_back`, which failed before. `with_locking_on_no_number_is_sold_twice_beside_a_setval` is for what must still hold.

**Cost.** One more claim for a transaction that draws without a barrier while locking is on.
