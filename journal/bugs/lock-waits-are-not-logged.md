# An operator could not see who blocked whom on another member

**State:** mended

**Scripts:** `row-lock-waits-are-not-logged.sh`

**Found by** an independent trial as an operator.

**How it showed.** `log_lock_waits` logged no wait for a row. `interlock.locks` named no table, and a client's query and age showed only on its own member.

**Cause.** Those waits are in the group's lock table, of which PostgreSQL knows nothing. Gateways told one another only what they knew without PostgreSQL.

**Fix.** A gateway that is asked for its clients also reads its PostgreSQL's statements, or its waits. The lock manager lists each lock's table. The view `interlock.lock_waits` joins the three. A request for locks carries its session's `deadlock_timeout` if `log_lock_waits` is on. When that has passed, the member reads the view and writes the line (`member/src/lock_waits.rs`).

**Options.** A backend could write its own line, but a waiter in a lane has none. Each waiter would also have the manager list its whole table, where now one look serves all of a quarter of a second. To add columns to `interlock.locks` would change what a view in an older log means.

**Test.** `clients::lock_waits`.

**Cost.** With `log_lock_waits` off, a request has one more byte on the member's own socket, and nothing else changes until somebody looks. With it on, each request sets a timer. A query of `pg_stat_activity` costs every other member one query. A wait for a hot row's turn is listed, but not logged. Messages between members and the SQL objects change, in format 10.
