# A sale that had waited for a migration went to the old table, or got the old default

**State:** mended

**Scripts:** none. The load of [this entry](sale-passes-through-a-locked-table.md) found it.

**How it showed.** A migration locked a table, and copied it into one of the same name earlier on the search path. With locking on, most sales that waited for the lock went to the old table.
With locking off one did. And with locking on, sales got the former default of a domain, or the former result of an immutable function, after a migration had rewritten all rows to the new one.
A waiter also wrote a table after its right had been revoked under the lock, and in both modes an `UPDATE` missed the rows that had moved to a new child or partition.

**Cause.** PostgreSQL waits for a table before it makes or checks the plan. Here a writer waits afterwards, or only takes its snapshot afterwards.

**Fix.** A writer notes which position its plan knew. If the schema has changed since, it claims its table from that position. It fails at once if it has waited for the table's lock, or if the group tells it of one that came while it was planned. So the sale loses, and is run again (`schema/outdated_plans.rs`).

The same load showed that with locking on, such a migration lost to every sale between its first statement and its `LOCK TABLE`. It now claims the table from its first write.

**Test.** In `transactions::snapshots`: `a_sale_that_was_planned_before_a_migration_does_not_run_after_it`, `a_statement_that_has_waited_for_a_migration_goes_by_its_result`,
`an_update_that_was_planned_during_a_migration_finds_its_row` and `a_migration_does_not_lose_to_a_sale_from_before_its_lock`.

**Cost.** Such a waiter gets `40001` if its client has seen part of its transaction, even if the schema change did not concern it.

**What remains.** A plain `SELECT` can miss rows that move to a new child while it is planned. So it does in PostgreSQL, under the same load.

**Independent attack.** Six writers, half of them with prepared statements, committed or rolled back 6,000 transactions beside 280 unrelated schema changes, with locking on and off. None got `40001`.
That was with the fix for [a backend that had been idle](idle-backend-loses-to-an-old-migration.md), which did get one.
