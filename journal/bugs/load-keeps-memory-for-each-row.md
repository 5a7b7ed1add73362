# A load kept 2.9 kB for each row until it committed

**State:** mended

**Scripts:** none.

**Found by** an independent tester of the fix of [member-builds-an-index-by-its-own-path](member-builds-an-index-by-its-own-path.md).

**How it showed.** The table had an index on a PL/pgSQL function, and the client could create in a further schema of its path, such as the one of its own name. 150,000 rows took 432 MB, against 8 MB before that fix.
A definer's rows had cost 10 kB each before it too.

**Cause.** Each row was compared under two paths as it was written. At each change of the path PL/pgSQL prepares its expressions again, and keeps the old ones until the transaction ends.

**Fix.** The rows' places are noted, and they are compared 4,096 at a time and at a cut, each under its own writer's role and paths (`table/rights.rs`). Those of a savepoint that was rolled back are left out.

**Test.** `rights::paths::comparing_a_load_takes_no_memory_for_each_row` and the one after it, which failed before, and `a_row_is_compared_as_long_as_no_savepoint_has_taken_it_back`.

**Cost.** The refusal of such a row may come at a later write or at the commit.

**Tried and failed.** Comparing whenever another writer took over still kept 15 kB for each turn of a client and a definer.

**Limit.** A client's rows are still compared when it goes on under another `SET ROLE`, which keeps some kilobytes each time.
With `interlock.locking` on, a unique key is computed for each row's lock, under the writer's shorter path. That ends with the locks, at 8,192 rows of a table, and came to 58 MB.

**Independent attack.** The finder's script passes. Loads of 9,000 rows with updates, upserts and deletes, nested savepoints around `TRUNCATE`, a `CLUSTER`, and 4,500 inserts of which some failed and were caught gave no error or crash under seven kinds of index.

**Independent attack.** In 204 random transactions a client and a definer took turns with loads of 4,100 rows, updates, deletes, `TRUNCATE` and savepoints. No row whose key depends on the path was committed, the only error was `0A000`, and the earlier load of 150,000 rows stayed under 10 MB.
