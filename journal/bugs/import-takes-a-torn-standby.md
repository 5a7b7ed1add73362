# An import took a torn copy of a standby

**State:** mended

**Scripts:** `import-takes-a-torn-copy-of-a-standby.py`

**Found by** an independent test of the operator's tools.

**How it showed.** An `rsync` of a running standby was imported with 100 of its 200 sales.

**Cause.** `standby.signal` stood in for a `backup_label`.

**Fix.** It no longer does. A standby that was shut down passes by its state.

**Test.** `operations::import_settings::a_backup_without_its_label_is_not_restored`.

**Cost.** A standby must be shut down, or copied by `pg_basebackup`.
