# Schema changes claim the objects that they touch

## The problem

Nearly every schema change claimed one key exclusively. Two transactions that created different tables could not both
commit, which is how dbt works with more than one thread. Once changes became jobs, a rewrite of one table held that key for as long as it
took, and every other change waited. And any role that owned something could make every migration fail, by altering its own table in a loop.

The one key was also the whole argument that a replay means what the statement meant at its origin. Jobs commit in any order, and a
member that missed the vote replays one later, against a newer schema. A replay that fails only aborts its job. One that
*succeeds differently* leaves members with different schemas, and nothing would say so.

## What a statement wrote

| Option | Why not |
|---|---|
| A rule for each kind of statement | There are about sixty kinds, and cascades reach anything. A forgotten case is silently unsafe. |
| The object access hook | It is not called for `GRANT`, `COMMENT` or most dependencies. |
| Cache invalidations | They carry hashes of OIDs, and catalogs without a cache send none. |
| **The catalogs' pages** | Chosen. Each version of a row says which transaction and command wrote it, so nothing can be missed. |

Only the catalogs that the transaction has written are read, and of those only the pages with a new enough LSN are
looked into. A table says which object each catalog's rows belong to. A catalog that is not in it conflicts with everything, so
an omission costs concurrency and not safety.

## What it read

PostgreSQL has no hook for a look-up, least of all for one that found nothing. But that matters: `CREATE VIEW v AS TABLE t` means
something else once an earlier schema on the path has a `t`. We considered reading the catalog caches' entries after the statement,
negative ones included. Invalidations remove them in mid-statement, and scans bypass them.

So we over-estimate. Every word of the statement counts as a name in every schema that it could mean, and `pg_depend` adds what those objects are
made of. Three things are used without being spelled, and each needed its own rule: operators (`IN` uses `=`), the names that a
made-up name stepped around, and default privileges. The price is false conflicts: `ALTER TABLE other.t` waits for a change to `public.t`.

Because such an argument can have holes, a replay must also arrive at the origin's digest of names and dependencies.

## Who loses

The first design had one key for each object, shared by readers and exclusive for writers. But then a committed *reader* beats a
writer, and anyone can read: a loop of `ALTER TABLE IF EXISTS` that spells the victim's table would be the old attack again. Now a
write is checked against nothing, and only reads are checked. `DROP` reads the set of an object's dependents, which is a second key.

That made the fence for roles that own nothing needless, and the lock that all changes shared for the sake of made-up names. The
key that writers of composite values shared is gone too: a `DROP` that reaches a field now stops the tables that hold the type.

## What went wrong

- The digest failed every `CREATE TABLE` at first. The origin attached its capture triggers before we looked, and the replay after.
- The schema fuzzer got `XX000 could not open relation` from an `ALTER DOMAIN`. That is PostgreSQL's own race with a concurrent
  `DROP TABLE`. The shared lock had hidden it, by rolling back every open schema change whenever another committed. An internal error in a
  statement beside which a schema change committed is now reported as `40001`.
- We had assumed that an OID's value never matters. Their *order* does: of several roles through which one may grant, PostgreSQL records the
  first as the grantor. Two roles that were created side by side had another order on one member, and there a right outlasted
  `REVOKE ... CASCADE`. The one key had kept that order for free. The fuzzer missed it, because it creates few roles and its trials seldom wait. Jobs
  that create roles now take turns.
- We ignored rows that were written back unchanged, so that a `GRANT` of nothing would beat nobody. The trials of three loops of that fought over one row. And a `GRANT ... ON ALL TABLES` that changed nothing had read tables
  that it did not spell. Such rows now count as read, and their jobs take turns.
- Those loops also deadlocked across members, although an older trial is meant to overrule a younger. All workers and appliers ask one connection
  who is in their way. A job that was aborted while it asked left its answer unread, and from then on each asker got the answer of the one before.
  We found that by reading the code. It fits the locks that we saw, but we did not catch it in the act.

With three connections of another role looping over changes to its own tables, or over statements that spell the victim's table, none of ten
migrations of 0.1 s failed, and the slowest took 0.23 s (on a busy machine).

## What it costs a migration

We had assumed that a statement's footprint is small. But it starts from the relations that the *transaction* has locked, and follows
every ingredient. So each statement walked all that the earlier ones had, only to find that it had those claims already. No test counted that work.
A transaction now remembers what it has walked, and from which position. It forgets that when a savepoint takes the claims
away, and when a membership or a schema's name changes what a walk would find. A test counts the scans of `pg_depend`.

These are seconds on a busy machine, with three members, in two runs that differed in load. The one key is a release build and the
other two are debug builds, so only those two compare closely.

| | PostgreSQL | One key | Walking each time | Walking once |
|---|---|---|---|---|
| 2,400 nested domains, 200 to a transaction | | | 150 | 4 |
| 1,000 tables, indexes and views in one transaction, up to `COMMIT` | 12, 6 | 13, 12 | 52, 67 | 8, 21 |
| The same with its `COMMIT` | 12, 6 | 18, 40 | 55, 72 | 11, 43 |
| 5,000 tables, 100 to a transaction | 1.3, 1.4 | 10, 12 | 33, 45 | 28, 32 |
| 1,000 statements in autocommit beside those tables | 4, 11 | 15, 12 | 17, 24 | 22, 29 |

Two costs still grow. Each statement visits every page of the catalogs that its transaction has written, at the origin and in each replay.
With 5,000 tables that is 3,400 pages, and 100 more tables took 0.7 s where the first 100 took 0.5 s. The WAL would say which pages to
visit, but can be read only once it is written out. And each statement lists its transaction's locks, as it did under the one key.

## What it costs a sale

Nothing is added to its path but one look at an empty list when a function that is not built in is first called. A writer of
composite values has one claim less.
