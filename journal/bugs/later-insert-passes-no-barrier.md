# A later `INSERT` of a query string misses a confirmed commit

**State:** mended

**Scripts:** `check-misses-a-confirmed-commit.py`, `later-insert-misses-a-confirmed-commit.py`

**Found by** two independent tests of [the barriers of later statements](later-statement-shares-a-barrier.md).

**How it showed.** On a member that was a little behind, a `CHECK` or a stable trigger read an old fare, and that was stored. A seat that had been canceled got `23505`.

**Cause.** A statement that only inserts left its barrier to its foreign keys. But its snapshot counted as used, so no stable function passed one. And only the lock on a primary key brings the commit that gave that value up.

**Fix.** A snapshot counts as used only once a barrier has been passed for it, so the first query that reads a table with it passes one. An insert passes it before its first row for a table that has any other unique or exclusion constraint.

**Test.** `transactions::reads::each_statement_of_a_function_a_query_string_or_a_pipeline_is_synchronized` and `a_later_insert_gets_a_value_that_has_been_given_up`.

**Cost.** A round trip for such a statement.

**Considered.** A barrier for every insert is simpler, but each row of a `COPY` with an audit trigger would pay it.

**A wrong guess.** We had listed a simple expression of PL/pgSQL as passing no barrier. Its case in the first test passed before this fix too.

**The same mistake elsewhere.** The queries of a `BEFORE` trigger under a cascade were taken for the foreign key's own, and passed no barrier. The test is `each_statement_of_a_trigger_that_a_cascade_fires_is_synchronized`.

**Independent attack.** The first version exempted every function under `CREATE TABLE AS` or `REFRESH`, which then missed a sale. Only one that is called with a page locked is exempt now, and the first test has that case.
It also passed a barrier for each insert into a view or a partitioned table, which made a `COPY` with such an audit log 90 times slower.

**A second attack** found that such an insert still missed a `REVOKE`, a new partition and a replaced trigger function (`later-insert-misses-a-schema-change.py`). So only a trigger's insert now puts its barrier off, and every other
pays a round trip at its start. The tests are `a_later_insert_finds_a_partition_that_has_just_been_attached` and `a_triggers_insert_gets_a_value_that_has_been_given_up`.
