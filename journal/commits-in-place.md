# Procedures that commit, and temporary tables beside a write

## The problem

A hand-off ends in an error, which rolls the transaction back. That error also ended a running procedure, and the
rollback undid whatever the transaction had done to temporary objects. So both were refused. pg_partman's
procedures failed, as did every incremental model and snapshot of dbt, and the usual backfill that commits as it goes.

## Surviving the rollback

PostgreSQL has no hook around a procedure's `COMMIT`. An error from the pre-commit callback always reaches the procedure, and PL/pgSQL cannot
catch one there. We read `_SPI_commit` and `CommitTransaction`, and saw that nothing irreversible precedes the callback, and that
what follows reads the transaction's state afresh. So the callback itself aborts the transaction, exactly as a
procedure's `ROLLBACK` would, waits, and starts another, which PostgreSQL then commits. Loops over a cursor, nested calls
and `AND CHAIN` needed no code, and it is the same for every procedural language.

The verdict had three possible ways to the backend. We compared them by reading, and built only the last.

| Way | Why not, or why |
|---|---|
| The backend commits through its own socket to the member, as for a sequence's lease | A second path for verdicts, without the gateway's accounting, its fences or its cancelling of jobs. The gateway could report `40001` for a pre-empted transaction that had just been submitted. |
| The gateway answers on the backend's connection | A pipelining client's next messages are ahead of it. Stalling after every Execute would cost each sale. |
| The gateway gets the verdict as ever, and sends it in a datagram | One path. A write set that the gateway drops has still simply not committed. |

## Keeping temporary objects

The first plan was a private write set: capture the temporary rows and statements, and replay them after the verdict. We dropped it
before writing it. Replay runs users' expressions a second time, changes OIDs under a running procedure, rebuilds indexes, and would need the
whole of `schema/` to be right for objects that it was written to keep out.

Instead we use the fact that a rollback changes no page. The new files are kept, the tuples get a new transaction id, and the
catalog rows of all that depends on the temporary schema are made equal to a copy. That knows nothing of statements, so `CLUSTER`, a trigger,
an enum or `ANALYZE` needed no code. Held cursors and `LISTEN` then came cheaply, and three refusals went.

The price is one pass over each temporary table that the transaction wrote, and two readings of the session's
temporary catalog rows if it ran any DDL. A procedure that deletes one row of a large temporary table before each commit
pays that pass each time. Noting the pages that are written would avoid it.

## What we got wrong

- The first version wrote catalog rows with no active snapshot. Every test passed on the stock build, and a build with
  assertions stopped at the first insert.
- We first checked only the new objects' dependencies after the verdict. But a `DROP ... CASCADE` during the wait can
  remove an older temporary view, and the copy would have brought it back without its function. Now all are checked.
- After a loss we checked that every temporary relation still had its file. The test under faults showed why that is wrong: a crash leaves
  catalog rows without files, a new session clears them in its first transaction, and the rollback brings them back.
- The gateway ran a procedure again after it had committed a `SET`. That was so before, too. Such a commit now ends the unit.

## What it costs a sale

One more test of SPI's stack at commit, and one byte in the hand-off. We did not measure it. An ordinary transaction never waits in its backend.
