# A `COMMIT` that a cut had failed left its block open

**State:** mended

**Scripts:** `failed-commit-leaves-its-block-open.py` (K161)

**Found by** recorded runs with faults.

**How it showed.** A query drew several values, and its member was cut off. A `COMMIT` in the extended protocol got `25006`, and the next query `25P02`.

**Cause.** What is left of a batch is given back when the query's portal is closed. The `COMMIT`'s Bind did that, and failed before the `COMMIT` had run.

**Fix.** A refusal to take values back is ignored. It only leaves a gap.

**Cost.** None.

**Test.** `data::sequences_order::values_that_cannot_be_given_back_do_not_keep_a_failed_commit_from_ending_its_block`.
