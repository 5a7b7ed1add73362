# `init --from` failed on a database with WAL segments of 64 MB

**State:** mended

**Scripts:** none

**How it showed.** "`min_wal_size` must be at least twice `wal_segment_size`", and `init` takes no settings.

**Cause.** A member's sizes for the WAL assume segments of 16 MB.

**Fix.** The copy is recovered with room for any size. Once it has shut down cleanly, `pg_resetwal` gives it segments of 16 MB.

**Test.** `operations::import::a_database_with_large_segments_of_wal_is_imported`.

**Cost.** None.

**Independent attack.** Databases with segments of 1 MB and of 256 MB were imported. A second member joined each, and took a write.
