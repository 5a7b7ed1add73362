# The group's first slot, or a row filter, fails a `COMMIT`

**State:** open

**Scripts:** none for the slot (K230), and `row-filter-fails-the-commit-of-a-new-partition`.

**Found by** a reading of the manual, which states the first, and an independent test of the feed.

**How it showed.** A transaction that changed rows and then the schema, or loaded many rows into several partitions, gets `40001` at its `COMMIT` if the first slot was created meanwhile.
So does a migration that adds a partition to a table which is published through its root with a row filter, if a sale goes straight into another partition.

**Cause.** The first has encoded its rows without the history that the feed needs, and the slot does not wait for it. In the second, the applier describes the partition by `crates/extension/src/feed/describe.sql`, whose `pg_get_expr` locks the root. So it waits for the migration, and pre-empts it.

**Fix.** None has been tried yet. Left to try: have the first slot wait for open transactions, as PostgreSQL does; and deparse the filter without opening the root.

**Test.** `open::feed::the_first_slot_fails_no_commit`, `open::feed::a_new_partition_commits_beside_a_sale_under_a_row_filter`.
