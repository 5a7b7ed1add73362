# Strong table locks are PostgreSQL's own, on every member

**The problem.** Ten `ADD COLUMN`s beside six sellers failed 52 of 1,065 sales with `40001`, where PostgreSQL makes them wait. A sale that had only read the table was unknown to the migration's
member. And each writer paid a round trip for each of its tables, so that a rare migration could find it.

We had three mechanisms for one job: weak locks in the group's table, [watches](bugs/table-lock-passes-a-plain-statement.md) for plain statements, and a worker that took over the origin's locks at the hand-off.
Each went by the hooks that a statement passes, and PostgreSQL takes locks that pass none. That left [locks that did not meet](bugs/locks-that-do-not-meet.md), and [a described parent](bugs/described-parent-leaves-no-claim.md).
Worse, a statement waited *after* it was planned, so a wait for a migration had to end in `40001`.

## Who holds the lock on the other members

| Option | Why not |
|---|---|
| A worker for each owner, which queues in PostgreSQL | It costs a backend for each owner on each member, so there must be a bound, and beyond it a wait that no search for deadlocks sees. And an applier queues behind it. [We had rejected it](schema-locks.md) for that. |
| Such a worker that gives way to appliers, as a trial does | On a busy table an applier always comes, since the last users' locks end at their hand-offs. Everybody who waited would get in at that moment. |
| A lock mode of our own, which appliers ignore | PostgreSQL has room for one more mode, and we need three. |
| **One deputy that never waits, and takes its locks over the holders' heads** | Chosen. Holders stay, newcomers wait, and the deputy is a function from a list of requests to a list of users. After its death the next call restores all. |

It takes a lock through PostgreSQL's own `LockAcquire`, with the process's table of conflicts emptied for that call. Granting by hand would miss the fast path, whose counters are private.

## Who gets past it

| Option | Why not |
|---|---|
| The deputy lets go once the owner has the lock itself | The hand-off and a rollback would each leave a gap, in which a waiter misses what the owner did. |
| Appliers and workers join the deputy's lock group | Members of a group do not conflict, so an applier would pass a trial. |
| The member grants each wait when it sees one | Each table and mode would cost a poll. It stays as the fallback. |
| **The owner or its worker moves the deputy's lock into its own group. An applier takes its lock first, and then looks who else has it.** | Chosen. |

## Not stopping sales

To queue on every member, as PostgreSQL does on one, would let one report stop the table everywhere. So the owner first waits for the present users with nothing locked, and then closes the table
for 200 ms. A fixed bound would starve it behind overlapping reports, so the bound doubles. Such reports then do stop sales in the end, for about as long as on PostgreSQL. One report never does.

A migration of two tables deadlocks with each sale that has the second and waits for the first. PostgreSQL ends those sales after a second. We roll them back at once with `40001`, which the gateway can often hide.

## What it came to

Debug builds, three members on four cores of a very busy machine, in the default mode. The sale reads one table and writes three, a statement at a time.

| | Before, two runs | After, two runs |
|---|--:|--:|
| Requests for locks in a sale, counted by `strace` | 6 | 3 |
| Of those, for tables | 3 | 0 |
| Sales that failed beside ten `ADD COLUMN`s | 52 of 1,065; 56 of 1,472 | 0 of 1,594; 0 of 1,709 |
| The longest of those sales, in ms | 54; 46 | 45; 34 |
| `BEGIN; LOCK; COMMIT`, median in ms | 8.0; 6.3 | 8.5; 6.8 |
| `ADD COLUMN` on an idle table, median in ms | 21.7; 16.4 | 23.6; 21.7 |

The times are within the machine's noise, but a schema change does hear from all members three times: for its survey, its guess and its real locks. Throughput was not measured.

## What we got wrong

- **A deputy that was terminated while idle left its locks behind for ever.** PostgreSQL releases a session's table locks only with an abort. The next backend with that process record then got "lock is already held". A test found it.
- **The wait for hand-offs was entered too late.** The owner waits only for the users that it finds, and the stand-in for undecided write sets came once those had ended. So a sale could meet the fence after all:
  2 runs in about 20 under load failed one. That stand-in is now there from the first answer.
- **A weak `LOCK TABLE` first waited in the group's table.** `pg_repack` looks for that wait in `pg_locks`, so it now waits in PostgreSQL first.
- **We took every backend but the appliers for a user.** A migration then waited hours for `interlock check`, which used to give way. Now only clients and jobs' workers count.
- **`VACUUM FULL` first took only `SHARE` on all members,** to spare the readers elsewhere. On its own member that is an upgrade of a lock, and deadlocked with each sale that read before it wrote. It now takes what PostgreSQL does.
- **A member that applies slowly could have kept a table closed,** since its hand-offs are decided only when they are visible there. That wait is now bounded at half a second.
- **We expected to change a dozen tests, and changed about sixty.** They held a job open with a reader, or had a writer overlap a migration to see its claims judged. Those paths still run whenever a member loses a lock,
  so the tests stay, and `interlock.rehearse_lost_table_locks` puts their sessions in that position. We first meant `local` transactions to be exempt, as before. But those are the long reports, and the job would have waited for them with the table closed.

## What it costs, and what is left

- Readers on other members now wait through both runs of a rewrite. Before, only the origin's did.
- A waiter on a member that is behind waits until that has caught up, even after a rollback.
- `VACUUM FULL` of several tables, `REFRESH`, and the steps of the `CONCURRENTLY` forms had only their fences, until [locks-before-fences](locks-before-fences.md).
- A large transaction is no user between its hand-off and the start of its workers. A lock that is taken just then costs one of the two a `40001`. That entry mends this too.
- Two owners in `SHARE` mode still wait for each other.
- The claims for weak locks (`named_tables.rs`, `outdated_plans.rs`) now matter only after a lost lock. They could go if a write set named its member's registration, and lost with it. That was not tried.
