# The unnamed statement was parsed again with other types after a migration

**State:** mended

**Scripts:** none

**Found by** an independent tester of clients and connectors.

**How it showed.** lib/pq describes each statement in one transaction and runs it in the next. While a column went from `int` to `bigint`, it was told seat 0 of a booking, without an error. A binary 4200 was stored as
2.075e-320 after its column had become `float8`.

**Cause.** The gateway parses that statement again on each new backend, and kept neither the types that PostgreSQL had inferred nor the result's columns. Named statements kept both.

**Fix.** It keeps them, also of a statement that rode in a convoy. It parses with those types, and gives PostgreSQL's `0A000` if the columns have changed.

**Test.** `clients::leftovers::the_unnamed_statement_keeps_its_types_across_a_migration`.

**Cost.** Such a query waits for one more answer from its backend, on the same machine. That was not measured.

**Independent attack.** A second tester compared 24 statements with PostgreSQL, across five migrations and none, and got no wrong value; nor did lib/pq in 2,940 bookings during a migration. Two harmless differences remain: a Describe that fails with `0A000` is not preceded by its parameters, and a change of collation alone gives no `0A000`.
