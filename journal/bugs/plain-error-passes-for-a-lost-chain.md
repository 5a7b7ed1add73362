# A plain error passes for a lost chain

**State:** mended

**Found by** an independent test of clients.

**How it showed.** After `DEALLOCATE unknown; COMMIT; BEGIN` has failed with `26000`, the next statement gets `40001`. Nothing is lost.

**Cause,** by reading. The gateway takes any error that the extension raises for a failure by the group, and counts a `COMMIT` that was never reached.

**Fix.** The errors of `DEALLOCATE` and of the functions of sequences, which we replace, now name another routine. So the gateway takes them for PostgreSQL's.
To go by the SQLSTATE would have let through our own refusals with the same codes.

**Test.** `clients::losers::an_error_that_postgresql_gives_too_is_no_lost_chain`.
