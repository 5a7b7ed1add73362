# A custom setting is null, and not empty, after its only `SET` was rolled back

**State:** open

**How it shows.** After `BEGIN; SET app.x = 1; ROLLBACK`, or after a function with `SET app.x`, PostgreSQL knows the name and gives `''`. Here `current_setting('app.x', true)` is null,
and without `true` it fails with `42704`, as on a new connection. Before, the answer depended on which backend the client got.

**Cause.** The names of custom settings travel with the session only from a commit ([client-inherits-a-statement.md](client-inherits-a-statement.md)).

**Tried.** Nothing yet. A report after the rollback would do, if the gateway could tell it from a procedure's committed `SET`, after which it runs nothing again.

**Test.** `a_custom_setting_is_empty_after_its_set_was_rolled_back`.

**What to avoid.** Write `nullif(current_setting('app.x', true), '')`, which is the same on both.
