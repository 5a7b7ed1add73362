# An aggregate with `ORDER BY` or `DISTINCT` fails a statement that locks more than two rows

**State:** mended. It was in no release.

**Found by** an independent check of histories.

**How it showed.** `SELECT count(DISTINCT n) FROM (SELECT ... FOR UPDATE) it` gave `XX000`, "unrecognized node type".

**Cause.** The search for a user's types asked each child of a call for its type. An aggregate's children include its sort clauses, which have none.

**Fix.** The children must first pass the list of known nodes, so no other kind is asked, whatever its parent.

**Cost.** Such a statement locks its rows one by one.

**Test.** `transactions::lock_batches::an_aggregate_may_sort_its_input_in_a_statement_that_locks_many_rows`.
