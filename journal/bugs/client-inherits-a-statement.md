# A new client wrote to an old table, or stored another client's time

**State:** mended

**Scripts:** new-client-writes-to-the-table-of-an-old-statement.py, prepared-now-dates-from-another-client.py, new-client-gets-another-clients-leftovers.py

**How it showed.** After a migration had put a table earlier in the path, a new connection still inserted into the old one. `'[now,)'`, and `'now'` in PL/pgSQL, were
the time of an earlier client. A new client got `0A000` for a change of collation from before its time, and `''` for a custom setting that it had never made.

**Cause.** All of these live in the backend, and outlived the client that had made them. The gateway even threw a client's fresh statement away for an equal, older one.

**Fix.** A client uses only statements that were parsed in or after the transaction of its own Parse, and a fresh one replaces the old. A backend invalidates its
cached statements when a name in the catalog changes, and after a transaction that analyzed a function's statement with a word like `now` in it. The names of custom settings
travel with the session, and a transaction removes all others before it uses any setting.

**Tests.** `clients/leftovers.rs`.

**Cost.** Each new client has its statements parsed once more on each backend that it uses. Any change to `pg_class`, by a vacuum or a temporary table too, makes backends plan again.
The session's bytes, which are never stored, have a new field.

**Independent attack.** `placeholders.rs` was read against PostgreSQL 15's `guc.c`, and 2,500 random steps of four clients on one backend were compared with a model, with names in mixed case
and names equal to its stand-ins. Nothing was wrong but [the names of a rollback](custom-setting-is-null-after-a-rollback.md). A client with 2,000 names pays 0.15 s each time it follows another on a backend.
