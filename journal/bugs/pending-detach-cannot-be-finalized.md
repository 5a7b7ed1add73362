# A pending detach could never be finalized once its parent had gained a column

**State:** mended

**Scripts:** `pending-detach-cannot-be-finalized-after-add-column.py`

**How it showed.** After a canceled `DETACH PARTITION CONCURRENTLY` and an `ADD COLUMN` on the parent, `FINALIZE` gave `42804` for good.

**Cause.** We leave the partition's bound behind as a constraint in the last step, where PostgreSQL does it in the first. Its function for the bound maps every column of the parent
to one of the partition, which does not get those that are added while it is pending.

**Fix.** We map the bound ourselves, and leave out such columns. No bound can name one.

**Test.** `ddl::online::a_pending_detach_is_finalized_although_the_parent_has_gained_a_column`.

**Cost.** None.

**Independent attack.** Ranges with an expression, lists with a null and hashes, after the parent had gained, lost, replaced or retyped a column: all were finalized, and the ranges and lists kept their bound.
[Renaming a key's column](pending-detach-and-a-renamed-column.md) still made `FINALIZE` fail, and is mended.
