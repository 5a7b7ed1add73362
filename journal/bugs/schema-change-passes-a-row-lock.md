# A schema change and another member's row lock were held at once

**State:** mended

**Scripts:** none. These are variants of `row-lock-with-work-on-a-second-connection-sells-a-number-twice.py`.

**How it showed.** A schema change or `TRUNCATE` did not wait for another member's `SELECT ... FOR`, its `LOCK TABLE` below `SHARE UPDATE EXCLUSIVE`, or with locking on its writers. Nor did those wait for it.
`ANALYZE`, and a change that takes only `SHARE UPDATE EXCLUSIVE`, waited for no lock there. What either holder did through a second connection was not protected.

**Cause.** These met only as claims, which a holder that rolls back never makes.

**Fix.** A schema change takes [the steps of `LOCK TABLE`](../../crates/extension/src/locks/README.md#table-locks), the last of them for every lock that it really has, so cascades and former names count.
First it waits for the present holders with nobody queued behind it, as it already did on its own member. So do `TRUNCATE`, and `REINDEX` within a transaction. `ANALYZE` within one takes the last step.
[The locks of plain writes and queries](locks-that-do-not-meet.md) are still open.

**Test.** In `transactions::lock_kinds`: `schema_changes_take_turns_with_row_locks_and_weak_table_locks`, `with_locking_on_writers_and_schema_changes_take_turns`,
`a_snapshot_that_misses_what_was_done_under_a_schema_changes_lock_is_not_used` and `a_schema_change_that_waits_for_another_members_row_lock_stops_nobody`.

`a_lock_that_leaves_no_change_behind_is_claimed_all_the_same` had `ANALYZE` pass another member's `SHARE UPDATE EXCLUSIVE`, which PostgreSQL forbids. That lock now comes after the `ANALYZE`, under an
older snapshot, and must still lose to its claim. A control without `ANALYZE` must commit.

**Cost.** Four more round trips to the lock manager for a transaction's first change of a table, and a read index for its release. A migration waits for other members' lockers, and with locking on for their
open writers, where it used to abort them. It can deadlock with them where it would on PostgreSQL. Plain writes with locking off pay nothing. The protocol between members has a new version.

**Tried and failed.** With the first version, about one transaction in 300 among schema changes got `40P01` without a deadlock. It waited in the group for a job, whose worker had yet to roll it back.
A worker's wait for a table's writer is now no edge in the graph of waits: `a_worker_does_not_wait_for_a_writer_that_it_rolls_back`.

**Independent attack.** Twelve kinds of migration ran again and again beside five sellers who lock rows, with locking on and off, and on plain PostgreSQL. That and an earlier run showed
[two needless deadlocks over partitions](migration-of-partitions-deadlocks-with-sales.md), now mended. Three kinds deadlock on PostgreSQL too, but here the victim is more often the migration: two of them got through
in at most one try of ten, and on PostgreSQL in one of three and four of five. The others were not starved, and held up no sale for much more than 0.3 s. In the five kinds that we compared, sales got `40001` about as often as before the fix, or less.
A change that waited for the row lock of a member that was killed or frozen went on within about a second.

The changed test was wrong as it stood: `ANALYZE` takes `SHARE UPDATE EXCLUSIVE`, which conflicts with itself. The new form still needs that claim to make the lock's holder lose, and its control shows that nothing else does.
