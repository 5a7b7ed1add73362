# Checking that locks mean what they mean in PostgreSQL

## The problem

`interlock.locking` promises that a group behaves as one PostgreSQL does. All our checks assumed one snapshot for each transaction, and
clients that retry. And since locks are only advice, a lock manager that granted nothing right would still lose no update: the
certifier would abort the loser. So the checks had to count conflicts as well as wrong answers.

## What we built

| Check | What only it can show |
|---|---|
| [Interleavings](../tests/groups/interleavings/README.md), with locking on | That two programs end as on PostgreSQL, and with no `40001`. |
| [PostgreSQL's isolation specs](compatibility-runs.md#postgresqls-isolation-specs) | Cases that we did not think of, written by those who wrote the locks. |
| [`interlock verify --locking`](../tools/verify/README.md#the-modes) | Faults, many clients, and both isolation levels on the same rows. |
| [`interlock bench --workload`](../docs/tools.md#interlock-bench) | Crowds, with an audit, and the same load on plain PostgreSQL. |

**Telling when a session is blocked.** PostgreSQL's tester asks its one server. A group has waits in three lock managers, in the
gateway and in the log. We could have asked `interlock.locks`, but then a wait that it does not show would look like a hang, and we
would be trusting what is under test. A fixed timeout is slow, or wrong on a busy machine. So the server runs each permutation
first, and notes which steps were still running when the next was sent. The group gets that schedule: it has seconds for a step that the
server finished, and a moment to block in one where the server blocked. A different wait is reported apart from a different end.

**READ COMMITTED in `verify`.** Its graph has one snapshot for each transaction. A node for each statement would be exact, but a write goes
on from a newer version than its own statement's snapshot, which needs a third kind of node. Instead one statement stands for the
transaction. That checks less of the order, and all that we were asked for: each increment still leaves a receipt, and they must form one chain.

**Two holders.** The `locks` workload locked a row and checked that row. A lock usually guards *other* rows, so `mutexes` numbers the rows of
a table that has no constraint. With the claims on advisory locks taken out, it found six repeated numbers in eight seconds.

## What they found in the first lock manager

- Writers of one table stood still for 44 s, with no fault. A row's holder waited for a schema change's fence, and that change for
  the table lock of the row's next waiter. `verify` passed, since it allows a pause of 60 s. We saw it only because a third as many
  transactions had run as without locking.
- A transaction that had given all its row locks back got "its locks were lost" at its commit: in 22 of 478 interleavings.
- `INSERT ... ON CONFLICT DO NOTHING` did not wait for a transaction that had deleted the row, so the row was then missing.

## Wrong guesses

- Several specs that expect `40001` seemed to lose an update. The gateway had run the statement again, rightly, since its
  client had seen nothing. The driver now turns that off.
- `verify` blamed a `23503` on the group. At READ COMMITTED, `INSERT ... SELECT` may find a parent that is gone when the key is checked.
- Our own `quota` workload deadlocked. An `UPDATE` that waits for a row, and then finds that it no longer matches, keeps its lock.
