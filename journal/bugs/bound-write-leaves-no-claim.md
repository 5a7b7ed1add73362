# A migration passed a transaction that had bound a write to its table, and never executed it

**State:** mended

**Scripts:** none. It was left over from [this bug](parsed-table-leaves-no-claim.md).

**How it showed.** A client sent a Bind for an `INSERT` that it had prepared in an earlier transaction, and no Execute. It wrote another table. A migration on another member locked the first table and read the second.
On PostgreSQL it would wait, and see that write. Here both committed, and it had missed the write. With locking on, a write that was executed late also committed on the strength of what was read after its Bind.

**Cause.** The Bind locks the statement's tables, and passes none of PostgreSQL's hooks. So nothing claimed them.

**Fix.** The backend reads its own locks, from its fast-path slots and its lists in the lock table (`compat/own_locks.rs`). It does so once in each message that uses rows, and at the hand-off. A table
that nothing has told of is claimed from the look before, or from the `BEGIN` (`schema/named_tables.rs`). That holds whatever took the lock. Two kinds stay unclaimed, since PostgreSQL takes them only now and then:
those on the partitions that a generic plan prunes, and those that a backend takes on a partition's parents to learn its bounds.

**Tests.** In `transactions::snapshots`: `a_sale_holds_the_tables_that_it_has_locked_without_running_a_statement`, of whose 110 cases 92 failed before, and `a_sale_holds_the_table_of_a_bound_write_while_it_reads_another`, which failed too.
`a_sale_does_not_hold_the_partitions_that_it_prunes_or_the_parent_of_one_that_it_writes` keeps the two exceptions.

**Cost.** A walk over the transaction's own locks in each such message, which was not measured, and grows with their number. It takes no lock that others share while they fit the 16 slots.
The time of such a lock is known only to within two looks, so a migration that commits between the earlier look and the lock gives `40001` too.
With locking on, a statement that a rule has split gets `40001` if a later part has waited for a migration.

**What remains.** A lock is [taken for one of the two exceptions](described-parent-leaves-no-claim.md) if the transaction has that too. A later `EXPLAIN`, `LOCK TABLE` or schema change took an older lock for its own,
as an independent tester showed. Those now look first, and `a_later_explain_does_not_take_an_older_lock_for_its_own` fails without that.

**Tried and failed.** Noting locks when a query is analyzed, planned or started. The portal of such a Bind is gone before the commit's hook.

**Independent attack.** Of 32 ways to hold a lock beside a migration, each with locking off and on, only those in the two gaps got past it; rollbacks to savepoints did not. Both gaps give outcomes that PostgreSQL cannot, in three contrived programs: a sale relied on a lock from `pg_get_viewdef` in a message of several statements with a later `EXPLAIN`, from a Bind before a plan that pruned the table, or from a Describe of a parent before a write to its partition, and it kept the old fare while the migration missed it. Of 468 runs of ordinary statements beside a `LOCK TABLE`, two got a new `40001`, both in one case: a function's query pruned a partition that is itself partitioned.
(For the editor: "as if its Bind had been sent then" is untrue within one message, where rows may have been used under the lock.)

**Independent attack.** In the finder's script the later `EXPLAIN` no longer gives a wrong outcome, with locking off or on. Of five utility statements after another member's `LOCK TABLE`, only an `EXPLAIN` of the locked table now gets `40001`, as a plain read of it does.
