# An optimistic reordering failed the `COMMIT` of a row's holder

**State:** mended

**Scripts:** `optimistic-reordering-fails-the-commit-of-a-rows-holder.py`

**Found by** an independent test of row locks. `b3742c03` has it too.

**How it showed.** An optimistic transaction moved one row's deferrable unique value past another's. A default transaction had updated that other row, and its `COMMIT` got `40001`.

**Cause.** The passing value was claimed as if its statement had been told that it was free. The holder claims it as kept, with no lock to make the other yield.

**Fix.** A deferrable value that the index has found taken is not claimed if it is given up before its check is due. Past 8,192 such values in a transaction they are claimed as before.

**Test.** `transactions::commits::an_optimistic_reordering_does_not_fail_the_holder_of_a_value_that_it_only_passes`.

**Cost.** None that we know.
