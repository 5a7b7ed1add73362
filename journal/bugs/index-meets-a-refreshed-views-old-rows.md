# An index on a refreshed view is built over the rows that the refresh discarded

**State:** mended

**Scripts:** `index-after-a-refresh-fails-the-commit.py`

**Found by** an independent test of data and indexes. `b3742c03` has it too.

**How it showed.** One transaction removes a bad row, refreshes a view, and indexes an expression that fails for that row. Its `COMMIT` fails at every try.

**Cause.** A replay deletes the view's old rows, where PostgreSQL makes a new file. A build evaluates the rows that its own transaction has deleted.

**Fix.** A replay builds a new index on a view that it has refreshed over the visible rows only, and withholds it from older snapshots (`replay/unbuilt.rs`).

**Options.** A replay into a new file would disturb the view's readers.

**Cost.** Such a build has no parallel workers, and queries use its index only once the older transactions have ended. An extension's own access method is built as before.

**Test.** `ddl::commits::an_index_is_not_built_over_the_rows_that_a_refresh_has_discarded`.

**Independent attack.** A `REINDEX` of such an index in the same transaction left the old rows out too, and older snapshots then missed them (`rebuilt-index-hides-a-views-rows.py`). Only a first build does so now, so such a rebuild still meets the old rows. The test is next to the first.

**A rebuild.** So the `COMMIT` still failed after a refresh, a new index and a `REINDEX`. PostgreSQL keeps `indcheckxmin` through a rebuild that says it has left rows out, and only never sets it there.
So a rebuild now leaves the old rows out if its index is withheld already (`ddl::commits::a_new_index_is_not_rebuilt_over_the_rows_that_a_refresh_has_discarded`).
