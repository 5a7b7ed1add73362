# Statements within statements

A tester with an ordinary role got five wrong answers. Most came from one assumption: that whatever happens while a
statement runs is that statement's doing. But a query, a trigger or an index's function can run any other statement. Our tests
had nested DDL in a writing statement, and writes in DDL, but never three deep. The tests are in `tests/groups/ddl/nesting.rs`.

## A seat sold twice

Within `CREATE TEMP TABLE AS`, an `UPDATE` called a function that wrote the same row again and created a temporary table.
That made a cut before the `UPDATE`'s own trigger had fired, so the members applied the two writes in the wrong order. The
guard knew of the unreported write, but was ignored within DDL, because the rows that DDL itself writes look the same.

We could have told the two kinds apart, by counting the executors under way. That adds work to every statement, and `COPY` has
no executor. We could have refused all nested DDL, but functions with temporary tables are common. Instead the exception is gone: there is
no cut while anything is unreported. Temporary DDL needs none, and permanent DDL is refused as it already was outside DDL. The price
is one more refusal: of permanent DDL in an `AFTER TRUNCATE` trigger, if the transaction had written the truncated table.

## A delete hid an insert

The guard kept inserts minus deletes, because a speculative insert that `ON CONFLICT` takes back counts as one of each and fires no trigger.
So an index's function could replace a booking during a background `ANALYZE`, on one member. Looking for siblings, we found that
the same blind spot allowed the double sale above with no DDL around it: the outer statement only had to delete one row and insert one.

Running `ANALYZE` in the sandbox would have covered our worker and not autovacuum, and would fail for functions that only read a table.
A rule of "no writes at all" for background processes would have left the sibling. So the counts are now exact. We wrap the heap's
`tuple_complete_speculative`, as we do `tuple_lock`, and account for each insert that is taken back. The guard now also runs at the
commits within `VACUUM` and `REINDEX`, and a background process may no longer write a catalog with a query.

## A table on one member

`EXPLAIN ANALYZE EXECUTE` of a `SELECT INTO` creates a table and passes no hook but the one for object access. We refused it there unless
DDL was running, so a `TRUNCATE` trigger got it through. Having `TRUNCATE` and `VACUUM` inspect what was created would have fixed those two. Instead, the right to
create a relation now belongs to the innermost utility statement, and `EXPLAIN` never has it. That covers background processes too.

## A permanent operator, changed by a temporary one

PostgreSQL sets a negator's link back without calling the hook, so the statement passed for a temporary one. A check of `CREATE OPERATOR` would
have trusted the hook for everything else. Footprints already read what a statement changed from the catalogs' pages, so a temporary
definition is now checked in that way. That reads each catalog that the transaction wrote, so the four statements that sessions run on temporary tables all day still go by the hook.

## The tag of a rule

After a hand-off the gateway sends the tag of the last statement. A rule's `NOTIFY` runs at the top level, and was taken for that. Only a statement that PostgreSQL
marks `canSetTag` counts now. The sibling was a rule that leaves no such statement, as `DO INSTEAD NOTHING` does, where the client got the tag of the statement
before. No executor runs then, so the tag is first noted after parse analysis.

## What a sale pays

One more counter for each table, a flag for each utility statement, and a call for each statement that is parsed. `ON CONFLICT` pays one indirect call a row.
We did not measure it.
