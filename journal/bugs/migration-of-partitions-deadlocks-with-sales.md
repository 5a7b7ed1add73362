# A migration of partitions deadlocked with sales, where it does not on PostgreSQL

**State:** mended

**Scripts:** none. It came with [the fix that has schema changes wait for row locks](schema-change-passes-a-row-lock.md).

**How it showed.** Sales inserted a row through a partitioned table, and then selected it `FOR UPDATE`.

- With locking on, `LOCK ONLY middle; ALTER TABLE middle DETACH PARTITION leaf` got `40P01` in 9 of 16 tries.
- Of tries to create a partition and to drop it in turn, 4 of 8 got `40P01` or `40001` with locking on, and 2 of 12 with it off. A drop that waited for an open sale also stopped new ones.

**Cause.** An insert took its leaf in the group, but not the partitions that it had passed. So the migration got one of those, and each then waited for the other.
And a drop did not expect to lock its parent and the default partition. It took them on its own member first, and then queued for them in the order of their keys.

**Fix.** With locking on, a row takes the partitions that it has passed, from the top. A drop expects those two locks, the parent's first. Afterwards none of 26 and none of 83 such migrations failed.

**Test.** In `transactions::lock_kinds`: `with_locking_on_a_row_holds_the_partitions_that_it_has_passed` and `dropping_a_partition_waits_for_a_sale_in_another_and_both_commit`.

With locking on, `a_sale_holds_the_tables_that_it_only_passes_through` required `LOCK ONLY middle` to pass an open insert, which PostgreSQL forbids. The first test above now requires it to wait, in both orders.

**Cost.** None in round trips. The drop of a partition fences its parent before it runs, and not after.

**Independent attack.** The changed test was wrong in that case: on plain PostgreSQL the insert holds `middle` in `ROW EXCLUSIVE` mode, and `LOCK ONLY middle NOWAIT` is refused. The new one is stricter, since the lock must wait and the sale
need not fail. The claim on `middle` is still tested with locking off, and the same code makes it with locking on. Both fixes were read, and nothing was found. The three tests passed five times each on busy cores.
