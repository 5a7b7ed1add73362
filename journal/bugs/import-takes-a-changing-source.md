# An import took a torn copy, or copied its source into itself

**State:** mended

**Scripts:** `import-takes-a-torn-copy-of-a-source-that-was-started.py`, `import-copies-its-source-into-itself.py` (K179, K192)

**Found by** an independent test of backups, imports and upgrades.

**How it showed.** The source was started during the copy, and the group had half a transaction. With `--data-dir` inside `--from`, the copy went on recursively.

**Cause.** The source was looked at only beforehand, and the two paths were not compared.

**Fix.** `postmaster.pid` and `pg_control` must be the same after the copy as before. A data directory inside the source is refused before anything is written.

**Options.** Holding the source's lock file would keep its server from starting, but the source is never written.

**Test.** `operations::import::a_source_that_is_started_while_it_is_copied_is_not_imported` and `a_source_is_not_copied_into_itself`.

**Cost.** None.
