# Waiters for a row fill the pool

**State:** open

**Found by:** the review that found [its mended part](waiters-stall-a-prepare.md). It is K52.

**How it showed.** Once waiters for a row have all of a role's backends, its other clients stall until a transaction is evicted with `40001`.

**Cause.** A transaction waits within its backend, which has all its work so far.

**Test.** `open::row_waits::a_query_is_answered_at_nobodys_cost_while_waiters_for_a_row_fill_the_pool`.

**Tried and failed.** Only on paper: rolling back the waiters whose clients have seen nothing, and running them again later, as is done for table locks. That leaves all who have run a statement before,
and the others would escape their `lock_timeout` and `statement_timeout`.

We then built the loan of a [spare backend](waiters-stall-a-prepare.md) to a lone `SELECT`. The test's reader got its answer at nobody's cost. But one `SELECT sell()` took the spare and waited for the row too,
and the bug was back. Spares would then be lacking for a Parse as well. It was not kept.
