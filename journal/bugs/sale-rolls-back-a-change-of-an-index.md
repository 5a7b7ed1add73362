# A sale rolls back a change of an index or a composite type

**State:** mended

**Found by** an independent test of the core.

**How it showed.** A migration had run `ALTER INDEX ... SET (fastupdate = off)`, or renamed a composite type or its field. A sale did not wait, and the migration's `COMMIT` got `40001`, or `40P01` if both were on one member. `b3742c03` has it too.

**Cause.** The statement locks only the index or the type, on its own member. `ALTER INDEX` did take its table in the group, as a guess, but gave that back. `stop_writers_behind_locks` locked such tables only at the commit.

**Fix.** Each statement takes the tables behind the relations that it has newly locked, and keeps them. A table is held as strongly as its index, since PostgreSQL's planner locks every index of a query's tables.
The tables that use a composite type are held in `EXCLUSIVE` mode, so their readers go on.

**Test.** `ddl::deadlocks::a_sale_waits_for_a_change_of_an_index_or_of_a_composite_type`.

**Cost.** One query of `pg_depend` for each statement that locks a further relation. Sales wait from the statement on, and not only during the commit.
