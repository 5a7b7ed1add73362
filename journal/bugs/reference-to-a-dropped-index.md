# A row that named an index, beside DROP INDEX CONCURRENTLY, left the group stuck

**State:** mended

**Scripts:** `reference-to-a-concurrently-dropped-index-stops-the-group.py`

**How it showed.** The row committed after the drop, and no member could apply it. With one member down it could not be voided either.

**Cause.** The last step of the concurrent drop did not claim the catalog key, which writers of `reg*` values share.

**Fix.** It does.

**Test.** `ddl::local_state::a_row_that_names_an_index_loses_to_its_concurrent_drop`.

**Cost.** Writers in flight of tables with such values, or with an index on a user's function, get `40001` at that step, as they do for a plain `DROP INDEX`.

**Independent attack.** Only the scripts were run again, on a later tree. They pass.
