# A signal for a backend that had exited could reach another process

**State:** mended

**Found by** reading every place that sends a signal, to learn who had [shut down a postmaster](member-stays-online-while-postgres-shuts-down.md) in a test.

**How it showed.** It was never caught in the act. The tests go through 32,768 process ids quickly, so a stale id soon names a process of another group.
That SIGTERM may as well have come from outside the suite, since the machine was shared.

**Cause.** These signalled a bare number:

| Sender | The number could be stale |
|---|---|
| The gateway, to cancel or end a backend | While its client's task was not reading the backend's socket |
| The replicator, to end a blocker, a trial or a vacuum, or to pace a job | From a query, or the last read, until the signal. A member can be paused in between. |
| `interlock check` | Likewise |
| `interlock verify`, to freeze, stutter or kill PostgreSQL | For fifty stops of a stutter, and for as long as a dead postmaster's `postmaster.pid` stayed |

**Fix.** A member signals through one function, which looks in `/proc` whether the id names a descendant of one of its children. That spares its own postmaster too.
`verify` lists processes by their directory and start time, as `interlock dev` already did.

**What is left.** The microseconds between the look and the signal, and an id that has passed to another backend of the same PostgreSQL. PostgreSQL's own `pg_terminate_backend` has both gaps.

**Test.** `signals::tests::a_postmaster_that_has_a_former_backends_id_is_not_shut_down`. The change to `verify` has no test of its own.

**Cost.** Two reads of `/proc` for each signal.
