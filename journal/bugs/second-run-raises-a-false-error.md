# The second run of a `SELECT ... FOR` raises an error of a state that never was

**State:** mended

**Scripts:** `second-run-raises-an-error-of-a-state-that-never-was.py`

**Found by** an independent test of locks and barriers. It came with `2c99bdbf`.

**How it showed.** A query that waited for the fare in force got `22012` for `100 / count(*)`, although one fare was in force at every moment.

**Cause.** The second run passes over a row that the first has not locked, and goes on. Its rows were thrown away, but its error was not.

**Fix.** An error after such a row becomes `40001`, so a first statement is run again unseen.

**Test.** `transactions::commits::a_waiter_raises_no_error_of_a_state_that_never_was`.

**Cost.** Later in a block the client gets that `40001`, where PostgreSQL returns the first run's rows.

**Considered.** A subtransaction around the second run could fall back on the first, at a price for every waiter.
