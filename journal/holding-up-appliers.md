# What one role can make an applier wait for

Snapshots are prefixes of the log, so whatever delays one applier delays every commit on that member. On PostgreSQL a
role that abuses its own table delays only that table. We believed that the applier always wins, within a second, by force. Someone
with an ordinary role and no right on the sales' tables showed otherwise, within half an hour.

## A backend that does not listen

`array @> array`, `strpos` and many others never look for interrupts. A role locked a row of its own, called one, and updated that row
through another member. All sales stopped for as long as it liked.

| Option | Verdict |
|---|---|
| `SIGKILL` | PostgreSQL takes it for a crash and ends every session. The role could do that to all members at once. |
| Let the applier overwrite the row's lock | It does nothing for a unique index's entry or a table's lock, and breaks what the heap assumes. |
| Serve the interrupt inside the signal's handler, at once | A backend that only waits for a core would be ended at a random instruction, for no reason. |
| **The same, after 10 ms of the backend's own processor time** | Chosen. Never in a critical section, under a lightweight lock, in the C library or in our own code. At worst it crashes, which is what `SIGKILL` would cost. |

The longest gap in sales is now 0.47 s. Patience went from a second to 400 ms.

A review found two gaps. The busy code could run in a parallel worker, for which the holder waits before it lets go of its locks, so those are
now ended too. And a spinlock is invisible to the handler, which is still open. A domain whose check calls `pg_current_wal_insert_lsn()`, applied to
a long array, is often ended while it holds the one for WAL insertion. That member then sold nothing for seven seconds, on a busy machine.

**Patience added up.** Backends that catch their cancels each took the whole of it, one row after another. Now the first
termination rolls back that role's other writers on the member, and for ten seconds it gets only 100 ms. The gap is 0.57 s. The
attacker then reconnected and took further rows of the same commit, for a gap of 8 to 14 s. So a role that is in one commit's way a second
time loses all its writers there at once, and the gap is 0.59 s.

## Other things that it could take

| What | The assumption | Now |
|---|---|---|
| The claim of the sellers' table, with a crafted row of its own | Collisions are accidents, and cost one retry | Keys are hashed with BLAKE3. A secret key would have had to travel with backups and restores. |
| A gateway loop, with statement names that share a hash | The same | Maps whose keys a client chooses have a random hash. |
| PostgreSQL's lock table | `53200` passes by itself. Fifty failures made the members call an innocent commit unappliable, and with one member down they stayed stuck. | Sessions with more than their share are ended, and such a try does not count. |
| An applier's stack, with a type nested 2,750 deep | What worked on the origin works in an applier. The origin had half of the type in its cache. | Nesting is limited to 100. |
| Every advisory lock, and every place for a job | Limits are there to bound memory | They are shared out by role. |
| Every write in flight, with `ALTER EXTENSION UPDATE` | Only a superuser can run it | It concerns the tables that use the extension. |
| Every login, with a setting of 100 MB | Settings are short | A login reads their version. |

## What is still open

The spinlock above is one. These three have one cause: nothing bounds the time that a batch of small commits takes.

- **A reader that holds a buffer's lock.** GiST tests `point <@ polygon` under it, and the role picks the polygon. The applier
  waits for a lightweight lock, which nobody can break.
- **A small write that is costly to apply**, such as one that must clean a long GIN pending list, or scan a table that has only a BRIN index.
- **Many commits just below the size of a job.** Commits in flight are shared among roles by number, and not by cost.

An estimate made beforehand cannot close this. What could is to let later commits pass one that is slow, for readers that do not touch its
tables, or to have members measure what each role's commits cost and send a costly role's commits as jobs. Until then,
do not give a role that you distrust the right to create tables.
