# A schema change locks what PostgreSQL would, and without a gap

Running applications and tools beside a migration showed that we stopped more than PostgreSQL does, and that a lock could be overtaken.

| Symptom | Cause | Before | After |
|---|---|---|---|
| A report that queued behind `ALTER TABLE` froze the table on every member | The hand-off released the lock before the worker asked for it | `COMMIT` waited for the whole report | 0.02 s |
| Rewriting a cold table, attaching a partition or indexing a parent table stopped sales elsewhere | The guess at a statement's locks took in all linked tables and siblings. The check of a foreign key claimed its parent as a writer. | For the whole statement | No pause over 0.1 s in 4 s |
| `pg_restore --jobs` left partitions empty | The same claim | Some loads got `40001` | All 69,750 rows |
| `CREATE INDEX CONCURRENTLY` behind an open writer stopped all sales | It raised its fence, and then queued | As long as the writer | No pause |

## Passing the locks on

| Option | Why not |
|---|---|
| Open a worker on every member at the first strong lock | It is the closest to PostgreSQL, but readers everywhere would wait through both runs of a rewrite, where now only the origin's do. And a worker that queues for a lock blocks the applier that must commit the writer ahead of it. |
| Keep session locks in the client's backend until the verdict | An older job or an applier that needed one could get it only by ending the session, whose outcome would then be unknown. |
| A real lock group | A member cannot leave one, and the lock manager would report the client's pid for the worker. |
| Roll back whoever got in between | Its statement may have been answered by then, as `pg_repack`'s `LOCK TABLE` is. |
| **The worker poses as a member of the client's lock group for one call** | Chosen. It is granted at once, and from then on is an ordinary holder that can be told to give way. |

**A mistake.** The worker first went back to having no leader. One that had built an index in parallel leads a group of its own, and joined that a second
time at its next build. The list of members became a loop, and the next look for blockers spun while it held PostgreSQL's lock on all processes, which froze
the member. `interlock fuzz` found it.

## Waiting before the fence

Taking the lock first and fencing second does not work: on a busy table an applier needs the lock in between, and takes it away. It even does so from a
request that only queues. So a statement waits for the present holders' transactions without queueing, as `CONCURRENTLY` does in PostgreSQL. It waits
only once, or overlapping readers would starve it.

## `REINDEX CONCURRENTLY`

It exchanges files, which no open scan survives, so it needs a moment without readers. PostgreSQL avoids that by keeping the new index, whose OID would
reorder the table's indexes on one member only.

| Option | Why not |
|---|---|
| Queue for longer and longer | Sales on every member would stand still for as long as a report runs. |
| Hold back new readers, and let writers and appliers pass | A sale that begins with a `SELECT` looks like a report. |
| **Wait three times, then roll back the newcomers** | Chosen. They are the youngest readers, and most are run again unseen. |

## Waits that nobody saw

A commit waited for a reader on another member, and the reader for the committer's advisory lock, for ever. And a schema change waited for an older
fence only if it held nothing, since no deadlock could be found in that wait. Otherwise it ran to its commit and lost.

We first meant to make the wait for a fence an edge in the lock table's graph. But a waiter would then stand behind its own fence, and stop writers while it
waits. Queueing for an entry of the table *before* the fence is simpler, and made the waits for fences unnecessary, with the certifier's answer about who is ahead.
A job holds one more entry, which ties its workers to it. The edges go both ways: whoever queues behind one member's worker waits for all the others too.

At first a job that is merely large had no such entry, since it waits for no reader. But it waits for a schema change that has reserved its table, and keeps its locks meanwhile.

**Fences and reservations stay two things.** The plan was to merge them. With the queue gone a fence is a set of keys, in 59 lines, and a merged type would
branch on its kind in every method: a fence refuses every claim on its keys, yields to older ones, shrinks and may be lifted by anybody, and a reservation does none of that.
