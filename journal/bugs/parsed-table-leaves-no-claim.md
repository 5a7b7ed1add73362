# A migration missed a sale whose transaction had only parsed or planned against the locked table

**State:** mended

**Scripts:** none. It was left over from [this bug](sale-passes-through-a-locked-table.md).

**How it showed.** A transaction ran `EXPLAIN` on a table, or an insert that a rule `DO INSTEAD NOTHING` discarded, and put its sale in a table of pending ones. A migration on another member locked the first table and copied the pending sales.
Both committed, and the sale was never copied. PostgreSQL made the migration wait.
With locking on, an SQL function also read a setting from before a `LOCK TABLE`, and its next statement wrote that to the locked table.

**Cause.** PostgreSQL keeps the locks that it takes to parse and to plan. Only the tables of a plan that ran were claimed.

**Fix.** `schema/named_tables.rs` notes the tables of each analyzed query, and all that is locked after `EXPLAIN`, `LIKE`, `pg_get_viewdef` and their like. A transaction that uses rows claims them.
A plan lists the tables that the planner dropped, as those of an unused `WITH`, so they count each time it runs.

**Test.** `transactions::snapshots::a_sale_holds_the_tables_that_it_has_only_parsed_or_planned_against`. It failed before.

**Cost.** A look at each query's tables when it is analyzed and when it is planned, which was not measured. With locking on, a transaction that parses a statement, runs another, and then waits for the first one's table, gets `40001` where it used to commit.

**Independent attack.** It found four faults. All went with the fix for [a write that is bound and never executed](bound-write-leaves-no-claim.md), which has the tests, and which replaced the lists of statements and functions.

- A Describe of a cached statement and `pg_partition_tree` locked tables that nothing claimed.
- So did `ALTER SEQUENCE ... OWNED BY`. Now the new locks of every schema change are noted.
- With locking on, a transaction passed a migration that committed after its `EXPLAIN`, if it used rows again afterwards. Now a table is also claimed from when it was named.
- A needless `40001`: once a transaction had parsed against a table with rules, it claimed all that it had locked, pruned partitions too. That went on after `DROP RULE`, which leaves the table marked. Now only new locks are noted.

192 transactions wrote a table before, while and after its rule was dropped, on the build before that fix. The only `40001` went to writers on another member while the drop was open, as [for any schema change](../../docs/differences.md#schema-changes).
