# A Danish group could not copy its database under load

**State:** mended

**Scripts:** `danish-group-cannot-copy-its-database.py` (K332).

**Found by** an independent test of storage.

**How it showed.** A copy failed with "WAL ends before end of online backup" whenever it needed a segment whose name ends in `AA`.

**Cause.** The donor picked segments by comparing their names in the database's collation.

**Fix.** It compares them as `C`. A search found no other comparison of text by order in the statements that the member's Rust code holds.

**Test.** `operations::locales::a_copy_has_every_segment_of_wal_however_the_database_sorts_their_names`.

**Cost.** None.
