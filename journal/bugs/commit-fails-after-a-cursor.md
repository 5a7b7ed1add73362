# `COMMIT` failed with an internal error after a cursor had locked rows

**State:** mended

**Scripts:** `commit-fails-with-an-internal-error-after-a-cursor.py`

**How it showed.** With locking on: `XX000`, "the version of a row is gone".

**Cause.** A version that is locked `FOR KEY SHARE` is read again at the commit, and a snapshot was kept to save it from pruning. That was the oldest active one,
and an open cursor had an older.

**Fix.** The kept snapshot has the oldest `xmin` of the whole backend.

**Test.** `transactions::as_postgresql::a_version_that_an_old_cursor_has_locked_is_kept_until_the_commit`.

**Cost.** None.

**Independent attack.** Two cursors, savepoints, `FOR SHARE`, `WHERE CURRENT OF` and a fetch in PL/pgSQL, each with updates from the same member and from another and a vacuum: all committed.
