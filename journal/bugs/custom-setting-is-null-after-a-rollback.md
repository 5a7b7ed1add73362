# A custom setting was null, and not empty, after its only `SET` was rolled back

**State:** mended

**How it showed.** After `BEGIN; SET app.x = 1; ROLLBACK`, or after a function with `SET app.x`, PostgreSQL knows the name and gives `''`. Here `current_setting('app.x', true)` was null,
and without `true` it failed with `42704`. The fix of [client-inherits-a-statement.md](client-inherits-a-statement.md) had made that certain, where before it depended on the backend.

**Cause.** The names of custom settings travelled with the session only from a commit.

**Fix.** A backend reports new names however the transaction ends. The session's bytes say where the values end and the names begin, so the gateway does not take
such a report for a procedure's committed `SET`, and runs a loser again with the names that it first had. A transaction that makes a new name rides in no convoy.

**Tests.** Four more cases in `a_custom_setting_is_null_until_this_client_has_set_it`. `a_transaction_that_names_a_custom_setting_is_run_again_as_it_first_was`
guards the rerun, and passed before too.

**Cost.** A new field in the report of a session, which is never stored.

**Independent attack.** Random sessions of simple and pipelined statements, several hundred with locking off and on, were compared reply by reply with plain PostgreSQL, while another client set the same names. They had rollbacks, savepoints, procedures, `RESET` and `DISCARD`. No setting differed.
