# Queries missed the rows of a table that had been detached

**State:** mended

**Scripts:** none; found by attacking [this fix](pending-detach-and-a-renamed-column.md)

**How it showed.** While a detach was pending, a table above it changed. `FINALIZE` then left the partition a valid `CHECK` that its rows broke, and a `UNION ALL` over it returned none of them. There were four ways:
attaching the parent to another table, adding a partition beside a parent that is a default partition, `ALTER TYPE ... RENAME ATTRIBUTE` on the parent, and the same on a type that it is made `OF`.
With a column that the partition lacked, `FINALIZE` gave `XX000` instead.

Also, a transaction whose snapshot was older than the detach could `ALTER` the parent. That reached the partition in its own run and in no replay: a dropped column stayed, and an added one gave a false `0A000`.

**Cause.** We work the bound out in the last step, and trust it. PostgreSQL's checks for the tables above leave out a pending partition, by the statement's snapshot.

**Fix.** `check_above_pending` in `schema/online/detach.rs`. A rename of one of its columns, or a narrower bound above it, is refused with `0A000` until it is finalized; few would send either. A change that still sees the partition gets `40001`.

**Tests.** In `ddl::online`: `a_pending_detach_leaves_no_constraint_that_its_rows_break` and `a_change_from_before_a_detach_began_does_not_reach_the_partition_on_its_origin_alone`.

**Cost.** Those refusals, and one query of `pg_inherits` for a change to a partitioned table.

**Independent attack.** Nothing found on three members, with the parent detached and attached again, a partition added in a `DO` block, a sibling dropped, columns dropped and added, and rows written straight to the pending partition.
