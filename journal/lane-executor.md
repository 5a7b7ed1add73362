# PostgreSQL's whole executor in a lane

## The problem

[The first lane](lane.md) ran the plan below `ModifyTable` and copied the rest of a write: one row, checks, `RETURNING`. A sale as an ORM sends it left at its first statement.
Foreign keys, generated columns, row security and own writes would each have needed another copy of a rule. It fell back by running earlier statements again, which rules out `nextval` and `gen_random_uuid`.

Reading it for what being on by default needs showed more. It held no table lock between statements, so a schema change failed its transactions where it would have waited for them.
And it was one transaction of PostgreSQL's for ever. That runs out of subtransaction ids, reports no statistics, and never ends for a `REINDEX CONCURRENTLY` that waits for it.

## The choices

Only the chosen ones were built.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Where writes are caught | In the heap's table of methods | Above the executor copies its rules. In plan nodes there is no hook for a rescan, so own rows would be lost in a nested loop |
| Indexes | The executor is told that there are none, and we search for duplicates | Wrapping each index's insert: one that was missed would get an entry for a row that does not exist |
| Own writes in an index scan | Merged in, in the index's order | Only by whole key: the check of a foreign key and a short range would fall back |
| Falling back | The backend writes the log's rows | Running statements again needs them deterministic, and under READ COMMITTED needs every old snapshot |
| A user's functions | Stopped in the hooks that PostgreSQL calls for each | Walking the query misses what planning evaluates, domains, and the queries of foreign keys |
| The lane's transaction | Renewed every 100 ms, under `ProcArrayLock` | Replacing the lane every few seconds costs a cold start each time. Renewing only when idle never happens under load |
| Table locks | Session locks, counted for each transaction | Counted for each shared snapshot, an idle transaction would block changes to tables that it never used |
| A slow statement | A timer of processor time that always ticks, and a counter | A timer for each statement costs a clock read, and on a busy host cancels quick ones |
| A page that is not in memory | `pread` with `RWF_NOWAIT` fails, and the statement starts again when the page has come | Falling back would send most sales away once the data outgrows memory. More lanes bring back the switching |
| Sequences | The statement is put aside, and one request serves all that wait | Drawing ahead breaks the order of values. Giving values back at a fallback works only for the last batch, and never for all of it |

## What it costs

`interlock bench sale`, optimistic, with 64 clients on one member of one loop, for 4 s a run. The machine had a load of over 100, and the build had no link-time optimization. There was time for only these runs. All passed the audit.

| Clients' backends, µs a sale | Ordinary | Lane |
|---|--:|--:|
| All pages in PostgreSQL's buffers | 584 | 139, while profiled |
| 8 MB of buffers, all pages in the kernel's | | 115 |
| The same, with the kernel's emptied every 50 ms | 618 | 277 and 243 |

So the lane takes 24% of the ordinary backends' time, where the first took 25 to 30% and the prototype 15%. The first was measured on another day, and did less.
With cold pages no statement fell back for the disk, and the lane took 39 to 45%.

The ORM's sale stays in the lane: 3 of 3,976 fell back, each for a rival. In one run each of a debug build, its backends took 2,421 µs without the lane and 315 with it.

A subtransaction for each batch, admission for each table, and the types' functions kept with the statement all came with the rewrite, and **were not measured by themselves.**

The warm profile is flat: PostgreSQL 43%, our library 38%, the kernel 9% and libc 8%. No function of ours has 1%. pgrx's guards are 7% together, `Local` 4% and the encoding 3%.
Cold, the kernel has 21%, and unwinding after the failed read about 9%. Catching that error in C's way, and keeping the executor, are the next things to try.

## Wrong guesses

- We took checking a deferred foreign key early for invisible. The fuzzer found within 25,000 statements that `ALTER TABLE` then passes where PostgreSQL gives `55006`. A fallback now queues those checks again.
- We meant to renew the transaction and be done. But PostgreSQL waits for an old snapshot by waiting once for its transaction, so a rebuilt index could have been used by a snapshot whose rows it lacks. Both callers are ours, and now wait for lanes first.
- We took a wait of 1 ms for a table lock for harmless. `interlock verify` found a schema change that got `40P01`: it strengthened its lock while the lane, which held the table for one transaction, waited for another.
  PostgreSQL has no way to forbid all waits. So a statement now takes its known locks conditionally first.
- We built all that the ORM's sale needs, and it still never entered a lane. Its driver describes the statement after the Bind, and the gateway knew only the other order. Only the counters showed that.

## Staying out of lock queues

A lane in a queue stands there for all its transactions, so any search for deadlocks can find a false one.

| Option | Verdict |
|---|---|
| Wait 1 ms at most | Gave a schema change `40P01` |
| First take, without waiting, the locks that the statement's earlier runs needed | Built, and removed. It missed a first run, a foreign key that was null so far, and indexes |
| Find all relations in the parse tree | Views, policies, triggers and the planner lock more |
| Interrupt the wait as it begins | From PostgreSQL 18 on, the process is in the queue by then |
| **Make every request conditional** | Chosen. PostgreSQL has no hook, so we take the place of the hash function of its local table of locks. It costs one more look-up for each operation |

## The renewal, read against PostgreSQL's source

A lane commits every 100 ms with `ProcArrayLock` held. Read against PostgreSQL 15, a commit without a transaction id does not ask for that lock, flushes nothing, and takes
the lock manager's locks in PostgreSQL's own order. Vacuum's horizon and a backend's import of a snapshot both need that lock, so neither sees the `xmin` missing.

One thing was wrong. The commit and the next start reset `xact_start`, which is read without that lock. A member that looked just then dropped the certifier's old history, which would cost a long transaction
a needless `40001`. The renewal now reports nothing. `backend_xmin` flickers likewise, which can only make a vacuum after a job reuse fewer pages.

We also saw that a lane's `xmin` stayed until its next statement or renewal, and took those 100 ms for harmless. Then a test's `REINDEX` failed on a row that had just been deleted, as it does beside any old snapshot.
A lane now gives its `xmin` up with its last snapshot, and before it replies. A block's is still released just after its `COMMIT` is answered.
