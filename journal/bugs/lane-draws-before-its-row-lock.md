# A lane drew, and read the clock, before its statement had its row lock

**State:** mended

**Scripts:** `lanes/lane-draws-before-its-row-lock-and-sells-a-reserved-number.py` (K253).

**Found by** an independent test of lanes.

**How it showed.** A row's holder reserved 2 to 101, and its waiter got 3. Another waiter found sales open 1.5 s after they had closed.

**Cause.** A lane runs all of a statement before its locks are asked for. It admitted `nextval` and the clock anywhere, and other functions by the start of their names.

**Fix.** Functions are named in full (`extension/src/lane/functions.rs`). `nextval` is admitted only in a statement that reads no table, and not in `RETURNING`. The clock is admitted likewise, and in an insert only of one row.

**Test.** `transactions::lane_admission::a_value_that_tells_when_it_was_computed_comes_before_any_row_or_not_in_a_lane`, and `transactions::lane_parity`. `a_sale_and_the_statements_of_an_orm_stay_in_their_lane` shows what still fits.

**Cost.** `SET x = nextval(...)`, `SET x = clock_timestamp()`, and an `INSERT ... SELECT` from a table into one with a serial need a backend.

**Options.** Running such a statement again after a wait would skip its values, and a lock that was free when it was asked for may have been held at the draw.
