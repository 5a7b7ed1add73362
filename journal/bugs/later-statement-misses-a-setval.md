# `pg_sequence_last_value()` was behind in a later statement

**State:** mended

**Scripts:** none.

**Found by** [an independent search](../search-at-c3616d4c.md).

**How it showed.** On a member that was behind, the second statement of a query string missed a `setval` that had been acknowledged while the first ran.

**Cause.** [A later statement passes a barrier](later-statement-shares-a-barrier.md) only if its plan names a table or a user's function. This built-in function reads a sequence that no plan names.

**Fix.** Its call passes the barrier that its statement has left, as the first query of a stable function does (`session/direct_reads.rs`). It then marks the snapshot, so a statement pays once for all its calls.
A transaction with one snapshot passes no second barrier, here as for `pg_sequences`.

**Test.** `transactions::reads::a_later_statement_sees_the_last_value_of_a_sequence`, for a query string and for an expression of PL/pgSQL.

**Cost.** One round trip for such a statement. A plan that calls the function is not compiled by JIT.

**Rejected.** To look for the sequence among the plan's relations. A parameter or a computed name is not there, and the sequence of every `nextval` is.
