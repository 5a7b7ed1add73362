# A migration that uses a busy table and then drops a column of it gets `40001` at every run

**State:** mended

**Scripts:** `xcopy-django-data-migration-never-commits.py`

**Found by** an independent tester of the fix of [copy-then-truncate-loses-a-sale](copy-then-truncate-loses-a-sale.md), which caused it.

**How it showed.** Beside steady sales, Django's `[RunPython(backfill), RemoveField]` and `[RunPython(backfill), RenameModel]` failed in 8 of 8 runs of `migrate`. Before that fix they committed at once. Nothing is lost, and sales go on.
The same goes for `TRUNCATE`, `DROP TABLE` and the other statements that are checked.

**Cause.** The check fails the transaction for any write to the table since its snapshot. It cannot tell a sale that was acknowledged before the backfill, which PostgreSQL's would have seen, from a later one.
The gateway fences the table for the third try on one connection, but each run of `migrate` has a new connection.

**Considered, and not built.** Telling the two apart takes a barrier at each read of any transaction that might later change the schema, which is what `interlock.locking` does. Undoing the fix brings back lost sales, which is worse.
The error's hint now names `LOCK TABLE`.

**Mended** by [the new default](../right-by-default.md). Each statement of the migration has a synchronized snapshot, so the check applies only to transactions with one snapshot or stale reads.

**Test.** `transactions::libraries::a_migration_drops_a_column_of_a_table_that_was_written_after_its_backfill`.

## What had to be avoided until then

Begin the migration with `LOCK TABLE`: in Django, `RunSQL('LOCK shop_sale')`. One that begins with `AddField` on that table has the lock already. With `interlock.locking` on and default reads it does not show.
