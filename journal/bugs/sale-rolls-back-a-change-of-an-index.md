# A sale rolls back a change of an index or a composite type

**State:** open

**Found by** an independent test of the core.

**How it shows.** A migration has run `ALTER INDEX ... SET (fastupdate = off)`, or renamed a composite type or its field. A sale does not wait, and the migration's `COMMIT` gets `40001`, or `40P01` if both are on one member. `b3742c03` has it too.

**Cause,** by reading. The statement locks only the index or the type, on its own member. `stop_writers_behind_locks` locks their tables only at the commit.

**Not tried.** Lock those tables ahead of the statement.

**Test.** `open::migrations::a_sale_rolls_back_no_change_of_an_index`.
