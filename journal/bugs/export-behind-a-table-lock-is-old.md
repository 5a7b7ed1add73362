# `COPY TO` that has waited for a table lock exports old rows

**State:** open

**Scripts:** `copy-out-after-a-table-lock-is-empty.py`

**Found by** an independent test of the core, which saw the same on plain PostgreSQL 15.

**How it shows.** Behind `LOCK` and a write, it exports the rows from before that write. Behind a rewrite or a `TRUNCATE` it exports none. A `SELECT` is right (D96).

**Cause,** by reading. A utility statement takes its snapshot before its lock, and `check_own_snapshot` does not move it.

**Options.** Not tried: a new snapshot once the tables are locked.

**Test.** `open::schema::an_export_that_has_waited_for_a_table_lock_sees_its_holders_rows`.
