# A transaction that copied a table and then truncated it destroyed an acknowledged sale

**State:** mended

**Scripts:** `core-copy-then-truncate-loses-an-acknowledged-sale.py`

**Found by** an independent tester of the core.

**How it showed.** A sale was acknowledged. Then `INSERT INTO sale_old TABLE sale; TRUNCATE sale` was sent to a member that was a little behind, or in a block that had run any query before. The sale was in neither table,
and nobody got an error. It took no fault. `DROP TABLE` and `DROP COLUMN` did the same, and so did a drop of a table that had been found empty.

**Cause.** The copy read the snapshot, and the second statement destroyed all that was there when it got its lock. That lock was claimed from the snapshot only if rows were read after it.

**Fix.** A statement that discards rows of a table which its transaction has used gets `40001` if anybody else has written that table since the snapshot (`schema/discards.rs`). That goes by what was in fact truncated or dropped, so it covers
partitions and cascades. It also covers swaps: the renaming or moving of a table or of its parent, the renaming of its schema, `DETACH PARTITION` and `NO INHERIT`.
With locking on, each statement has a barrier and a snapshot of its own, so only a session with `local` reads is checked, from its first use of the table.

**Test.** In `ddl::discards`, `a_table_is_not_discarded_after_a_copy_that_has_missed_a_sale` failed before in all its 13 forms, and `a_member_that_is_behind_moves_every_acknowledged_sale_or_none` failed too.
The other three hold what must still commit.

**Cost.** That `40001` also comes if the write followed the copy, where PostgreSQL would lose the sale, if the table was used for another purpose, and at `REPEATABLE READ`. On a table that is never quiet it can come at every try:
lock the table before reading it ([backfill-then-drop-loses-to-sales](backfill-then-drop-loses-to-sales.md)). As elsewhere, a write to a table whose OID is the same modulo 65,536 counts too.

**Limit.** A copy in an earlier transaction is not checked, and [can still lose a sale](stale-copy-commits-before-a-truncate.md). By reading, nor are these: `ALTER COLUMN ... TYPE` with a `USING` that throws values away; the drop of a field of a composite type;
and a view or a column that is swapped for a stale copy, which destroys nothing. Checking every strong lock so would keep a migration that reads a busy table from ever adding a column to it.

## The attack on the fix

An independent tester of this fix found four things. The last two are open.

- **`TRUNCATE` of a table that was never read got `40001`,** if the snapshot could not move (`xcopy-truncate-of-an-unread-table-fails.py`). The fix caused it: PostgreSQL counts a truncation as a write, so every truncated table seemed used.
  Now only a table that a plan or a `COPY` has named counts. `a_table_that_was_not_read_is_truncated_beside_a_sale` failed before, and `a_truncation_goes_by_every_kind_of_read` holds what must still fail.
- **A `DROP` or a rename of a busy table that had been read never won on a retry** (`xcopy-drop-or-rename-never-wins-on-retry.py`). The fix caused it: the fence for the third try went by the catalog after the statement, which had the new name or none.
  Now it gets the former names of all the statement's tables. `a_busy_table_is_discarded_when_that_is_retried` failed before.
- [A migration that reconnects for each try](backfill-then-drop-loses-to-sales.md) never gets that fence. We kept the fix, since a lost sale is worse.
- [A copy in a transaction of its own](stale-copy-commits-before-a-truncate.md) still loses a sale.
