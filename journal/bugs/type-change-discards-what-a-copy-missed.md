# A change of type destroys a value that the migration's copy had missed

**State:** mended

**Scripts:** `type-change-after-a-stale-copy-destroys-a-confirmed-value.py` (K81)

**Found by** reading, and shown by an independent trial of the known bugs.

**How it showed.** An optimistic migration copied vouchers, and then ran `ALTER COLUMN ... TYPE ... USING` or `ALTER TYPE ... DROP ATTRIBUTE`. A confirmed voucher was in neither table.

**Cause.** [The check of discards](copy-then-truncate-loses-a-sale.md) left both out.

**Fix.** It covers every change of a column's type, since a cast can round too. A dropped field counts for each table that holds its type, also within an array, a domain or another composite.

**Test.** `transactions::one_snapshot::values_are_not_discarded_by_a_change_of_type_after_a_copy_that_has_missed_one`, which failed on `b3742c03`.

**Cost.** Such a migration of a busy table must lock it before it reads it.
