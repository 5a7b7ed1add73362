# What others wrote, against the new default

**The problem.** The default became READ COMMITTED with locks, because real applications failed under the old one. Nobody had run them since, and
[the manual's figures](../docs/compatibility.md) on PostgreSQL's own tests were of older builds. Someone who wrote none of the new default ran all of it.

**How.** The release build of `0e0450ca`, with three `--small` members. Up to eight groups shared four cores, on a machine whose load average was 40 to 190. So no rate here means anything, and every race had a wide window.
Each ran once in each mode. The applications' control on plain PostgreSQL was not repeated.

## Applications

| | `de37ec2`, by its review | Default | Locking |
|---|---|---|---|
| pretix: API orders that fail | 5 of 180 | 3 of 180 | 0 |
| pretix: checkouts and scans that fail | | 1 of 612 | 0, but see below |
| Redmine: project creations that fail | 10 of 20 | 9 of 20 | 0 |
| Django: `update_or_create` | Fails | 71 of 1,200 | 0 |
| Django: `get_or_create`, `F()`, sessions | Up to 57% fail | 0 of 6,000 | 0 |
| Django: `select_for_update` | | 0 of 3,600 | 0 |
| pgbench, twelve clients | 42% fail | 45% | 0 |
| procrastinate | Leaves jobs unfinished | Passes | Not run |
| dbt, PostGIS, pg_partman | Pass | Pass | Not run |

Nine stages fail in both modes, since they need a second database or logical decoding. Every other failure in the default mode is promise 2, the first writer of a row wins:

- **`update_or_create`** finds no row, loses the insert, and then locks the winner's row and updates it. It has read the table before, so its start cannot move to that lock.
- **pretix** calls `update_or_create` for a payment setting in an event's first requests. All four errors came from its table of settings. Its advisory locks caused none.
- **Redmine** validates a project, locks all projects `FOR UPDATE`, and renumbers them. It too has read that table before its lock.
- **pgbench** updates one of ten branches late in its transaction.

To let these pass by default, a transaction would have to be allowed to write a row that changed after it read that table. That is how a seat is sold twice, so it stays behind `interlock.locking`.

pretix's migrations first ran past the script's limit of 400 s, shortly before their end. They were still advancing, with a small share of a core. With a limit of 1,200 s they took 781 s.

### pretix sold 21 of 20

That was with locking on. All 21 were stored and confirmed.

To put a ticket into a cart, pretix takes an advisory lock, counts orders, and then counts carts, in separate statements. A checkout turns a cart into an order, and takes no lock unless the cart is about to expire.
If it commits between the two counts, neither has it.

We forced that order on **plain PostgreSQL**, by pausing pretix before its second count: it sold 2 of a quota of 1. So that outcome is one of READ COMMITTED. We have no trace to prove that our run took this very path. [Later runs were traced](suspicions.md#pretix-traced), and did.
The default mode cannot prevent it either, since the two write no common row. A barrier for each statement probably widens the window.

## The other checks

| Check | Result |
|---|---|
| 17 drivers and pools: under faults by default and with locking on, and crowded onto one member | 68,708 confirmed sales. None missing, stored twice or in part, or denied and stored. No false error or hang. |
| Pairs of programs, in the default mode | 227 pairs in 2,937 interleavings, which is 6 for each placing in place of the usual 20. None wrong or hung. Both programs committed in 2,593. |
| The 17 reproductions of wrong answers and restores | All pass. Two needed a second run: one had not been told where the load balancer's settings are, and one ran past 400 s after 24 sound backups. |
| The design's cases: knex, Lucid, Prisma 6, psycopg's pipeline | 900 contended sales each, none lost, and no client out of step |
| Its seven others, on copies, backfills, chains and sequences | As designed |
| PostgreSQL's isolation specs | 71 of 96, from 63. [A bug](bugs/holder-loses-to-a-lock-that-passed-it.md) accounts for two more, and [two of its neighbours are open](bugs/writer-loses-to-an-earlier-lock.md). |
| PostgreSQL's regression suite | 136 of 221, from 143 |

**Under a deferred unique constraint that sales violate,** knex confirmed 356 sales that were not stored, and Lucid 372. Prisma emptied two pools, and psycopg got out of step. The design measured the same kinds of failure on plain PostgreSQL, where that constraint fails the `COMMIT` too.

**The regression suite lost files to new refusals:** local transaction ids, base types, and index functions that need a search path. Three differences are small faults of ours that nothing depends on yet.
`pg_locks` shows a strong lock twice on its own member, once for the deputy. `pg_log_backend_memory_contexts(pg_backend_pid())` finds no process. And `opr_sanity` sees five columns of our own tables.

## Wrong guesses

- `rowtypes_alter` expects an error where the group returns a row, which looked like old bytes being read as a new type. The test's marker for that never shows: the group has read the constant again.
- Three specs on deadlocks end in "hang". In `deadlock-soft` and `deadlock-soft-2` the waiters got the table in another order, and the fixed schedule then waits for a session whose turn has not come. In `deadlock-parallel` one got `40P01` first.

**Not run:** the drivers and the interleavings with `interlock.optimistic`, the interleavings with locking on, `scripts/regression-stress` and random SQL.
