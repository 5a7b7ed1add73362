# Whatever takes a whole table locks it first

**The problem.** knex and Lucid take a failed `COMMIT` for success, so in the default mode nothing may fail one. A fence and a reservation act only at the commit.
Schema changes [took real locks](table-locks-on-every-member.md) before theirs, but much else did not. We knew of four cases, and found the others by reading who raises a fence or claims a table,
and by running each such command beside two sellers whose `COMMIT` must not fail (`ddl/bystanders.rs`). Eight concurrent index builds failed 51 of 954 commits.

| Who | Now |
|---|---|
| `REFRESH`, the steps of `CONCURRENTLY`, a change whose guess missed a table | Raising a fence takes the lock if it is missing. So no caller can forget it. |
| `VACUUM FULL` of several tables | Runs one table at a time. It used to fence them all until its end. |
| A change of a domain, of an immutable function, or of an index's name | Locks the dependent tables, as a change of an enum did already. |
| A statement that had waited for such a change | Asks at once whether it would lose. A first statement is then run again unseen. |
| A job that reserves whole tables; a batch that keeps losing | Its member closes the tables. |
| A table lock, against a large transaction that had been handed off | That stays a user of its tables until its verdict. |

## A job that reserves whole tables

| Option | Why not |
|---|---|
| Its backend takes `EXCLUSIVE` before the hand-off | Two loads of one table deadlock at their commits. A client that commits its loads one after another hangs. |
| Others wait at their commits, and are checked against the job's list | Each reads 32 MB or more of the log, and a duplicate of a loaded key still fails at `COMMIT`. |
| **Close the table over its users' heads, and let only those wait at their commits** | Chosen. Nobody new comes in, and the job waits for nobody for more than half a second. |

## A batch that keeps losing

A write set that met a fence gave up its locks, and took them again afterwards. In between the batch wrote its row, or anybody took its other rows and tables. That needed no fault and no setting.

| Option | Why not |
|---|---|
| It keeps its locks | Needed, but not enough. The batch then yields to all whom it has fenced, or waits for them, and starves. |
| Write sets with locks pass a batch's fence | It changes the log's verdicts, and the batch starves too. |
| Always close the tables | Optimistic sales would wait in their backends, and the batch for the slowest member. |
| **It keeps its locks, and the member closes the tables if anybody locks rows** | Chosen. A group with only optimistic writers works as before. |

Only the chosen options were built, and we measured no throughput. The code that took locks again is gone. So is the job by which `CREATE INDEX CONCURRENTLY` waited for writers, with its sleep of 250 ms.

## What a strict `interlock verify` found

It excused any failed commit beside a schema change or a `LOCK TABLE`. Without that, five runs at once on four cores showed 35 among 32,766 commits, with no fault. Five more showed 34.

| Who | Why | Now |
|---|---|---|
| A write after `ROLLBACK TO` | The rollback released the table's lock, and kept the position of its claim. | The position goes with the lock. |
| A write at REPEATABLE READ | It claimed its table from its snapshot. | It claims it from where it got the lock. As at READ COMMITTED, the heap's checks come after that. |
| A `LOCK TABLE` at REPEATABLE READ, after a holder that wrote elsewhere | Only the certifier knew. | Its next stale read asks the log. |
| A schema change, beside another | Their claims on the schema met, and no lock stands for those. | Still so, and such a transaction is not judged. We tried to excuse it only beside another. One at REPEATABLE READ then lost with none overlapping it, and we did not find out why. |

Five such runs then showed none among 27,943. We first blamed the half second for which a deputy waits for verdicts. It now logs when that runs out, and in those runs it never did.

## What we got wrong

- **We took the `Enforce` step for harmless,** since it spares snapshots from after `Fill`. At READ COMMITTED every writer claimed its key, from its first statement. So each that was in flight lost its commit.
- **We thought that the lock would do.** A writer that had waited for `ALTER DOMAIN` heard of it while it was parsed, and claimed its values from before.
- **Lock before fence can starve a change.** It has a table on its own member that it did not guess, waits for writers elsewhere, and their commits roll it back. Hence the backend remembers the miss. A retry on another backend misses again.
- **`REINDEX CONCURRENTLY` first surveyed all members,** and so waited for readers that are not in its way. Its tries now only close the table.

## What it costs, and what is left

- Long writers that always overlap now hold up `CREATE INDEX CONCURRENTLY`, and in the end it holds up new ones. It used to roll them back.
- The claims on the catalog and on the schema epoch stand for no table, and went on failing commits [until they got locks of their own](locks-for-schema-claims.md).
- One who had a table before a job reserved it, and has written a key that the job wrote without a lock, loses at `COMMIT`.
- A migration with one snapshot gets a fence at its third try. If nobody locks rows, it then waits for the fenced inserts that needed no lock, and can starve. It should lock its tables first.
- A batch that always loses before its 64th row is not known for one, and gets no protection.
