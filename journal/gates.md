# A migration that waits, on every member

`interlock.locking` is for programs that never retry, yet every `ALTER TABLE` gave `40001` to the sales that were open on other members. A fence can only
turn a write set away, and by then the transaction has run. [The README](../crates/extension/src/schema/README.md#gates) says how it works now.

## Where a sale waits

| Option | Why not |
|---|---|
| Every statement takes its table locks in the group's lock table | A round trip for each read and each insert, to serve something that happens once a week. |
| A flag in shared memory, which a statement checks, as PostgreSQL's fast path does | Our first hook comes after the statement has taken its lock and made its plan. To wait it must drop both and start again, which a statement in a function cannot. |
| Wait for the open transactions without queueing, and then fence | On a busy table there is always a newer one. |
| **A backend on each member queues for the real lock** | Chosen. PostgreSQL then does the queueing, the upgrades and the new plans, for views, partitions, `COPY` and sequences alike. No code runs in a sale. |

We had [rejected that](schema-locks.md#passing-the-locks-on) for two reasons. Readers everywhere wait through both runs of a rewrite; that is still so, and is why it is only done
with locking on. And the gate blocks the applier that must commit the writer which another gate waits for. So appliers must pass:

| Option | Why not |
|---|---|
| The gate gives way, and queues again | Everybody behind it gets in. |
| The applier goes without the lock | The gate may end at any moment, and then nothing protects it. |
| The applier poses as a member of the gate's lock group | That passes a holder, but not a waiter. |
| **The member grants the applier's lock, with all queues frozen** | Chosen. It costs one poll, and only for the commits that were open when the gate closed. |

The same call answers a problem that we nearly missed. With one queue, PostgreSQL lets a waiter go ahead of the `ALTER` if the `ALTER` is waiting for it by way of a row.
Any workload that reads a table early in one transaction and late in another does that at once. Backing off and trying again would meet it again each time. So the lock manager finds the
cycle, and that one waiter is admitted.

Gates could have been a job, whose votes and timeouts exist. But an aborted job loses its backend, and with it the locks of the transaction's earlier statements.

## What went wrong

The first version passed its staged tests. Then twelve clients sold beside 29 kinds of statement, three times over, and 62 of about 9,400 sales failed.

- **Whoever waited for the change counted as concurrent with it.** Positions are held back until a schema change has invalidated the caches, and we ended that only after
  its locks were released. A waiter could start in between. It now ends just before.
- **`COPY` takes its snapshot before its lock,** unlike a query.
- **The `Enforce` step of a unique index** aborted every open writer under READ COMMITTED, and those that had merely begun. It now closes gates, and a writer's claim counts from its first write.
- **A fence was lifted by closing a socket,** which a writer that had waited for the lock could overtake.

After that, five rounds had no error in 22,034 sales. On three members that shared four busy cores, most statements took under 0.3 s, and no sale waited longer than 0.4 s.

**A frozen PostgreSQL then stopped a table for ten seconds,** in 2 of 9 such faults in `interlock verify`, and in none of 10 before. A member steps aside after one second only if it is a hundred
positions behind. Writers that a fence turned away had supplied those, and writers behind a gate log nothing. So a member now also steps aside if its PostgreSQL does not answer
the search for deadlocks, which asks just when somebody is waiting. Our first rule for that spared a member while most had been in trouble lately, and so changed
nothing under repeated faults.

With that, the longest pause in 82 such faults was 6 s, and the next 3.1 s.

Counting the others that are online was not enough. All are asked at once, so they decide at once. With that query frozen on all of three members, 2 ms apart, two stepped aside together
in 3 of 6 tries. Members now gossip that their answer is half overdue, and are then not counted: none stepped aside in 6 tries. Load alone, 165 clients on two cores, never set the rule off.

One later run paused for 16 s. A frozen backend had kept its place among a table's strong lockers, and a migration that held the busy table waited for it. Those places now fall with the fences
of a PostgreSQL that hangs.

The same runs also gave three `40P01` that PostgreSQL would not. Two were drops of a partition. We had not foreseen the lock on its parent, and so took it last where PostgreSQL takes it first.
In the third, the origin's own gate had timed out in a freeze. The statement took its lock beside the table's users all the same, and waited for one that it now blocked.

Posing as a member of a lock group does not work for a backend that already has a weaker lock on the table, as a migration often has. It now takes the lock with
PostgreSQL's table of conflicts blanked for that one call, and waits for the other holders afterwards. That also removed the care that the posing needed at an abort.

## What it came to

With locking on, both programs commit in 6,927 of the 7,535 interleavings, against 5,922 at the last count, and none is wrong or hangs. Other work on locks came in between too.
A small `ALTER TABLE` takes 22 ms with gates and 12 ms without: the medians of 100 each, on three members that shared four cores of a busy machine, without release optimizations.

Gates are not used with locking off. A writer that waited there would often lose anyway, by its one snapshot, and such a program retries. Readers on all members would pay for that by waiting through both runs of every rewrite.

## Fences and reservations

They are now one list in the certifier, with one verdict and one wait. The three commands for fences are one. A fence used to be lifted by any member that thought its holder
gone, by a clock. It now expires in the log with its member's registration, as its locks do, so the watcher and the setting `fence_max_ms` are deleted. The merged
type still tells the two apart in two places: only jobs count against the room for jobs, and only fences yield to an older one. Gates added one command again.
The waits of write sets that a reservation has turned away are still a timer, and not entries in the lock table: they hold no lock by then. `nextval` waits in the table, and a job's wait for another is in the graph.

## Deadlocks with no waiter in the table

Two commits and two readers could wait in a circle that lay wholly within PostgreSQL's locks on two members. The search started only from waiters in the table, and a job's edges to its workers went
both ways, so every job looked like a cycle. A job and its workers are now one party, and a job can be the victim. It must be found in four searches in a row, because
trials wait for writers and for each other in ways that their members end by themselves.

## The deadlock that outlasted its clients

[The audit](independent-check.md) once saw a deadlock end when its clients were killed, and twice saw it stand after they had "given up". A client that closes its connection through libpq sends
`Terminate` first, and the gateway then serves what it had sent, as PostgreSQL does. One that is killed sends nothing, and its job is aborted. We reproduced that difference
with an `ALTER TABLE` behind a reader: three seconds after a goodbye the table was still locked, and after a broken socket it was free. The logs of those runs are gone, so this is
the likely cause and not a proven one. We left it so, since a `COMMIT` that is followed by a goodbye must commit, and that deadlock is now found.

## Jobs that nobody finishes

A job is now aborted after 2 s if too few members serve to decide it. If none finishes, the time that the transaction took on its origin gives a limit. It is generous, since pacing
alone can stretch a job sixteenfold, and to abort an hour's honest work is worse than to wait.

## An origin whose PostgreSQL hangs

A review froze the PostgreSQL of a member that held a table lock. Sales on that table stopped on every member for 15 s, until it was restarted: a member that only lags keeps its registration.
Lifting a member's fences as soon as it lags would abort a long migration for a moment's strain, which that migration may itself cause. So they are lifted when its PostgreSQL has not answered for three seconds.
