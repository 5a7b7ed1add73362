# Checking every mode

## The problem

The default became READ COMMITTED with locks, and there are now four ways to run a transaction, which may share a row. `verify`, `fuzz` and `bench` knew one, and `verify --locking` a second.
At READ COMMITTED `verify` let one statement stand for the whole transaction, so a later statement could be stale or fractured unseen. It had no check of promise 2 at that level, where
`SET number = number + 1` loses nothing even if the second writer commits: the receipts form a perfect chain either way. Three new promises had no check at all.

The checks were written from the design, by somebody who had written none of the server's new code.

## Decisions

**A node for each statement's snapshot.** Each step now records when it was sent and answered, and the graph has a chain of snapshots for each transaction. Choosing a random statement to stand for it would have
kept the graph as it was, but cannot show that a second statement saw less than the first.

**Promise 2 needs three kinds of evidence.** The transaction had seen an older version of the row; or it had an answer before the other writer sent its `COMMIT`; or the graph puts that commit after its first snapshot.
Each has a story that only it catches. Without the clock, a transaction that read a quiet row first could overwrite anything.

**Mixing in `interlock.locking`.** It belongs to the database, so no connection can ask for it. The options:

| Option | |
|---|---|
| Leave it out of the mixture | Misses what every user passes through: pools that have not yet reconnected. |
| On for whole episodes | Clients reconnect about once a second, so the modes would meet only just after each switch. |
| **On for 250 ms before each fault** | Chosen. All four are there when the fault strikes. In a first run of 3,651 transactions, 864 were in the default mode, 821 at REPEATABLE READ, 1,664 optimistic and 302 locking. |

A client in a mixed run asks `SHOW interlock.locking` after its login. That uses up its first transaction, so only the single modes check that the first transaction under `auto` is synchronized.
A client never asks the server for the default of `interlock.consistency` or `interlock.optimistic`: a wrong default would then switch its own check off.

**What excuses a failed `COMMIT`.** Going by the error's words was rejected, since a member could then talk its way out. The excuses are times: a fault, a stall of a second, a schema change or lock of the same table.
Under faults 19 to 62% of the commits have none of them, and without faults about 85% in the default mode. So one test runs with neither faults nor schema changes.
The check covers transactions that arrive whole too: the gateway may run them again, but their client must not see a rival's `40001` after its last statement has succeeded.

**The old tests keep their workload.** They say `--mode=optimistic`, in which the clients draw as before. The new checks apply to them too.

**`bench` asks whether the server has `interlock.optimistic`.** The first version simply sent it. Plain PostgreSQL takes that, and `de37ec2` refuses the login: `"interlock" is a reserved prefix`.
In the default mode a sale does not lock the seat that it reads, since promise 2 protects it. So both modes run the same statements.

## Wrong guesses

- The first failed commits were the tool's own doing: it asks for the outcome of some transactions as they commit, which aborts them.
- 250 ms of locking was not always enough on a busy machine: one mixed run in ten had no commit in that mode. The first time, it now stays on until there is one.
- Switching `interlock.locking` was expected to fail commits, as a schema change may. It needed no excuse.

## The checks can fail

Each has hand-written stories in `tools/verify/tests/checker/modes.rs`. Three also fail on real groups, in `tests/groups/tools/verify.rs`: with `optimistic=on` and `consistency=auto` as the server's settings, and with a sequence that has `CACHE 1000`.
Before sequences had one counter, each of 11 runs found 330 to 859 values out of order. Since then none has.

## What it found

- **At REPEATABLE READ, an advisory lock was granted and the `COMMIT` then failed,** if another had held the lock and committed since the snapshot. It needed no fault: 1 to 5 times in 7 of the 9 runs that had that level.
  Now the locking statement fails.
- **The same for `SELECT ... FOR`, by the extended protocol only,** if another had merely locked the row and committed since the snapshot. The check ran in `ExecutorFinish`, and a query's portal
  is finished only when it is dropped, which the `COMMIT` did. It showed 2 or 3 times in each of 3 runs of 15 s on the locks alone, and in 6 of 20 runs of the new tests. The check now also follows `ExecutorRun`.
  The same script passed as simple queries, which is how the server's own tests sent it.

## Totals

All on four cores of a machine that was busy, so the runs are short. Most had three members, and faults of six kinds. One had five members and drew from all kinds.

| After | Modes | Runs | Faults | Transactions | Committed | Violations |
|---|---|---|---|---|---|---|
| One counter for each sequence | All but `repeatable-read` | 4 | 10 | 22,958 | 16,852 | None, though the two above were still there |
| Whole transactions without locks | All but `optimistic` | 6 | 29 | 46,964 | 30,686 | None |
| Table locks on every member | All | 6 | 10 | 22,804 | 17,217 | None |

Since the two were mended, 20 runs of the tests that had shown them have passed too. `fuzz` passed 3,000 statements in each of `mixed`, `locking` and `default`, and its tests in all five.
`tools/audit/run` passed with 120,504 transactions before the counter, and with 118,388 after table locks. `compare-schedules` ran 362 schedules in the default mode. It could not explain one, in which a `SKIP LOCKED` had passed the row of a transaction that later lost; PostgreSQL gave the same answer.

## Not done

- `tools/audit` has no clients in the default mode.
- Since table locks are held on every member, a schema change should seldom fail a `COMMIT`. `verify` still excuses that.
- Six files of PostgreSQL's regression suite were run at READ COMMITTED, and the rest were not counted again.
