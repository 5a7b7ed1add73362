# A plain error passes for a lost chain

**State:** open

**Found by** an independent test of clients.

**How it shows.** After `DEALLOCATE unknown; COMMIT; BEGIN` has failed with `26000`, the next statement gets `40001`. Nothing is lost.

**Cause,** by reading. The gateway takes any error that the extension raises for a failure by the group, and counts a `COMMIT` that was never reached.

**Not tried.** Leave out the errors that only stand in for PostgreSQL's.

**Test.** `open::gateway::an_unknown_prepared_statement_before_a_chain_fails_no_later_statement`.
