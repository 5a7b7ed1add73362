# An index on a refreshed view is built over the rows that the refresh discarded

**State:** open

**Scripts:** `index-after-a-refresh-fails-the-commit.py`

**Found by** an independent test of data and indexes. `b3742c03` has it too.

**How it showed.** One transaction removes a bad row, refreshes a view, and indexes an expression that fails for that row. Its `COMMIT` fails at every try.

**Cause.** A replay deletes the view's old rows, where PostgreSQL makes a new file. A build evaluates the rows that its own transaction has deleted.

**Options.** Not tried: a replay into a new file. Its rows would have to be frozen, or older snapshots would find the view empty.

**Test.** `open::schema::an_index_is_not_built_over_the_rows_that_a_refresh_has_discarded`.
