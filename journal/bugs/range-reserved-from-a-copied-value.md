# A range that was built on a value from `COPY ... TO` held numbers that had been drawn

**State:** mended

**Scripts:** none; found by attacking [this fix](range-reserved-under-another-connections-lock.md)

**How it showed.** `COPY (SELECT nextval(...)) TO STDOUT` gave 41 after another member had given out 103, and a later `setval` to 1041 succeeded.

**Cause.** A value that was drawn during a `COPY` did not count as told to its client.

**Fix.** It does in `COPY ... TO`.

**Test.** `data::sequences::a_range_is_not_built_on_an_overtaken_value_that_was_copied_out`.

**Cost.** A `setval` to a higher constant can get `40001` after it, as after a query.

**Independent attack.** An overtaken value that came by a binary `COPY`, by `COPY (INSERT ... RETURNING)` or from a writing `WITH` got `40001` at a `setval` with a bound parameter.
