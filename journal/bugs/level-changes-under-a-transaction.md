# With locking off, a transaction lost the isolation level that it had asked for

**State:** mended

**Scripts:** none. Random sessions were compared with plain PostgreSQL.

**How it showed.** After `BEGIN ISOLATION LEVEL REPEATABLE READ` and `COMMIT AND CHAIN`, the next transaction counted as READ COMMITTED. A change of `default_transaction_isolation`,
or a `RESET ALL`, changed the level of the running transaction. And `SET TRANSACTION ISOLATION LEVEL` succeeded after a query, where PostgreSQL says `25001`.
`SHOW` told of it, but more depends on the level: whether the snapshot may move at a lock, and which claims keep a program for READ COMMITTED right.

**Cause.** With locking off every transaction has snapshot isolation, and the extension remembers what was asked for. Unless the transaction had named a level, it read the default
anew each time. PostgreSQL chains, and checks the timing of, only the level that was granted.

**Fix.** A change of the default first fixes the level of the running transaction. `AND CHAIN` passes the level on by PostgreSQL's rules, in PL/pgSQL too. Asking for another level is put to PostgreSQL's check of timing,
and counts only if it passes.

**Test.** `transactions::snapshots::a_transaction_keeps_the_level_that_it_began_with_or_was_chained_at`, against plain PostgreSQL, with locking off and on.

**Cost.** A level that is named too late now fails, as in PostgreSQL.

**Independent attack.** 513 random sessions, three at a time on shared backends, chained, named levels, changed the default, failed at commit and called procedures that chain, in both protocols,
with locking off and on. No reply differed from plain PostgreSQL's. Reruns after a conflict were not tried.
