# A statement that draws waited for a frozen lane past its timeout

**State:** mended

**Found by** reading [the mend of skipped values](slow-lane-skips-a-value.md).

**Cause.** Such a statement cannot fall back, since the lane may have drawn for it. No timer ran meanwhile.

**Fix.** The lane's task gives it `57014` once it has waited for its `statement_timeout`. Its values are skipped, as on PostgreSQL. That task looks over its waiters anyway, so no statement pays for a timer.

**Test.** `transactions::lane::a_statement_that_draws_in_a_frozen_lane_keeps_its_timeout`.
