# A convoy dropped the rows of a rule

**State:** mended

**Scripts:** `convoy-drops-the-rows-of-a-rule.py`

**Found by** an independent test of convoys (K348).

**How it showed.** On a hot row, a sale through a rule's `SELECT` committed and returned no rows.

**Cause.** A Query rides as Parse, Bind and Execute, for which PostgreSQL drops them.

**Fix.** A rider that starts a `SELECT` which does not set its tag is unfit, and runs alone.

**Test.** `transactions::hot_rows::a_rider_whose_rule_returns_rows_must_run_alone`.

**Cost.** Such sales take turns, and form no convoys.
