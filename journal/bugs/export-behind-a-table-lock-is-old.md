# `COPY TO` that has waited for a table lock exports old rows

**State:** mended

**Scripts:** `copy-out-after-a-table-lock-is-empty.py`

**Found by** an independent test of the core, which saw the same on plain PostgreSQL 15.

**How it shows.** Behind `LOCK` and a write, it exports the rows from before that write. Behind a rewrite or a `TRUNCATE` it exports none. A `SELECT` is right (D96).

**Cause,** by reading. A utility statement takes its snapshot before its lock, and `check_own_snapshot` does not move it.

**Fix.** At READ COMMITTED the snapshot moves once the tables are locked, unless something has read with it. `EXECUTE` had the same fault, and so had `DECLARE` and `CREATE TABLE AS` for a table behind a view.

**Cost.** One more snapshot for such a statement. It gets `40001` if one of its functions was replaced during that wait.

**Test.** `ddl::waiting_utilities`.
