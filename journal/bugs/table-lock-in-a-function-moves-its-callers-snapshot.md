# With locking on, a statement billed an order twice and passed another over

**State:** mended

**Scripts:** `lock-table-in-a-trigger-bills-an-order-twice.py`

**How it showed.** A trigger or function ran `LOCK TABLE`, and the statement that had called it read on with a newer snapshot.

**Cause.** Under READ COMMITTED, catching up overwrote the active snapshot, which is the caller's for a `LOCK TABLE` or a stable function.

**Fix.** A snapshot is marked when a query starts to read with it, its copies inherit the mark, and a marked one never moves. That covers every
caller.

**Test.** `a_table_lock_in_a_function_leaves_its_callers_snapshot_alone`, in `transactions/snapshots.rs`.

**Cost.** None.

**Independent attack.** A function waited halfway through a scan while another member changed a later row, and then ran `LOCK`, `FOR UPDATE`, a `LOCK` that it rolled back, or `TRUNCATE`.
Its callers were a query, a cursor and a writing `WITH`. None saw the change. `TRUNCATE` under the `WITH` was refused.
