# READ COMMITTED for real, with the first writer winning

## The problem

Until this change every transaction had one snapshot, which could be stale, and its writes took no locks. Programs written for READ COMMITTED ran on that, and
guards guessed where they could tell the difference. Using it as its users would showed that the guessing could not be finished. With default settings and no fault:

- knex and Lucid confirmed 6% of contended sales that were not stored, because they take any answer to `COMMIT` for a success.
- A pool missed its own insert: 558 of 4,800 updates changed no row.
- A copy and a `TRUNCATE` lost 20 sales of 20, and the guard against that failed every migration that backfills and then drops a column.

## The options

Real drivers on three members, one run each of 900 sales. RR is REPEATABLE READ and RC is READ COMMITTED.

| | As it was | Synchronized | Locks, RR | Locks, RC | **Locks, RC, first writer wins** |
|---|--:|--:|--:|--:|--:|
| knex, sales lost | 52 | 16 | 0 | 0 | **0** |
| psycopg, calls out of step | 894 | 897 | 0 | 0 | **0** |
| Copy, then truncate: lost of 20 | 20 | 0 | 0 | 0 | **0** |
| Backfill, then drop | `40001` | `40001` | `40001` | commits | **commits** |
| Read, then write: a seat is sold twice | no | no | no | **yes** | **no** |

Barriers alone mend one case. One snapshot with locks still needs all the guards. Plain READ COMMITTED breaks promise 2. So the last column is the default, and the
former path stays as `interlock.optimistic`, now honestly called REPEATABLE READ.

## How the statement knows that it has lost

| Way | Verdict |
|---|---|
| Compare the version's `xmin` with the first snapshot | The prototype. It misses a key that another deleted and this transaction inserts again, and a commit that only locked the row, to which the certifier would still make it lose at `COMMIT`. Kept only for equal rows, whose claims cannot tell one from another. |
| Send a write set of checks through the log, as advisory locks do | Exact, but a round of consensus for each write that is in doubt. |
| Trust the position that comes with a grant | It is only a bound: after a wait, and for any unique value, it is the manager's newest. Every insert would lose. |
| **Ask the member's own certifier,** unless that bound already says no | Taken. It is the verdict's own test, for one exchange on a local socket. |

A wrong guess: that a grant's position covers every rival. It left out jobs that the member had applied, since nobody has to wait for those. The manager now counts them.

A new primary key is checked at the end of its statement, and not before the heap. Otherwise a plain duplicate would get `40001`, and "insert, and on `23505` do something else" would retry for nothing.

## Beginning later

A transaction that waits at `SELECT ... FOR UPDATE` must be able to write the row, or no queue would ever commit. We first meant to move its start to the grant and keep PostgreSQL's
result, and so to delete `rerun.rs`. That sells a seat twice: the query lists the sold seats from its old snapshot, misses one that the holder sold meanwhile, and its client
may then write that one. So the query is still run again, and if it cannot be, the start stays.

## Rivals that still failed a `COMMIT`

Three were found after the first version, and each now shows at a statement or not at all:

- An `EXCEPTION WHEN others` swallowed the `40001`, so the `COMMIT` was the first to tell. The statement now fails as it ends.
- With one snapshot, an advisory lock was granted after another's commit under it. The lock now moves the snapshot if it is in the first statement, and otherwise fails.
- An insert into a table without a key lost to the delete of an equal row. Our first fix only kept the insert from losing, and a random test then had the delete lose to it within a few
  hundred commits. So the insert now locks its set at the commit, for one more round trip. A second key that only orders appliers would be free, but every delete would have to claim it.

An attack on promise 2 found three holes. In a table with a unique column and no primary key, a writer of a row did not lose to whoever had inserted it or changed that column, and so overwrote an update: only
the key that it is locked by was claimed from the start, and now that of all its values is too. `xmin` misses an update that changed nothing, since no applier repeats it, so rows without a key are now claimed from the start too. And claims miss
a writer from before a table was renamed, so `xmin` is now compared after any schema change. A primary key that another deletes before such a rename could still be inserted again, [until later](bugs/schema-change-hides-a-deleted-key.md).

These remained, and [were taken up later](no-rival-fails-a-commit.md): a deferred trigger that writes a row which has changed, a bulk statement past its locks, and a drawn key that another inserts by hand. At REPEATABLE READ, so does a commit that only locked the parent of a deferred foreign key.

**Not done: no second request for a row that is locked and then written.** The prototype gained 0 to 14% on the plain sale. But only the second request tells the manager that a duplicate must wait. Without it
an insert on the same member takes the key's lock and waits in the heap, and deadlocks when the holder deletes the row. A request that is not waited for would leave a race of the same kind.

## What went

The moving of a snapshot in mid-transaction, the checks that a lock came too late for one, the recheck of `SKIP LOCKED`, foreign keys that read an old snapshot,
duplicates that were turned into conflicts, and the gateway's guess from the text that a statement copies a table. `discards.rs` stays for transactions with one snapshot or stale reads.

Two guards stay in the default mode. A caught `40001` still fails its transaction, since PostgreSQL would have made that write. And a commit that only locked a row still beats an older writer of it,
because its claim is what protects an optimistic writer's rivals.

## What it costs

A sale of six round trips that writes three cold rows, by pgbench with 36 clients. Three members and the clients shared four cores of a very busy machine, with data in memory and the
development build. Three runs of 6 s took turns, at `4eeb40f9`, where weak table locks were still taken in the group.

| | Sales a second | The members' processor time for each, ms |
|---|--:|--:|
| Optimistic, with `auto` reads, which was the default | 2,340 / 2,208 / 2,169 | 1.34 / 1.47 / 1.52 |
| Optimistic and synchronized | 1,970 / 2,013 / 1,932 | 1.52 / 1.55 / 1.61 |
| The new default | 834 / 834 / 766 | 3.63 / 3.58 / 3.73 |

So one barrier costs about a tenth, and the default runs at **0.35 to 0.38** of the former rate. The prototype reached 0.6 only with leases for barriers and with local table locks.
The question to the certifier was not measured by itself.

## Promises that were reworded

None of the customer's changed. Promise 2 is checked from the same moment as before, and promise 4 now covers every read that does not ask otherwise.

| | Was | Why it changed |
|---|---|---|
| D1 | By default a transaction has one snapshot. | That was the cause of the losses above. Each statement now has its own, as on PostgreSQL, and each is still a prefix of the one order. |
| D4 | Whatever commits could have committed at READ COMMITTED. | It now names the default mode. It never covered REPEATABLE READ, and an optimistic transaction is that. |

## The server's size

We expected the six mechanisms to shrink the server, since each replaces a pile of guards. **They did not.** Lines of Rust in `crates/`, with comments and the unit tests that share a file with their code:

| | `de37ec2` | `3ffc079` |
|---|--:|--:|
| All | 91,494 | 97,870 |

After the move of the files, 6,364 lines were deleted and 13,053 added, tests of the crates included. The guards went, but the counter, the deputy that holds table locks, yielding and the directory of clients are each a protocol between members, where a guard was local. The formats' versions and samples are in the total too.
