# An applier behind a queue, and members that took turns at lagging

## The applier waited behind clients

**The assumption:** whoever is in an applier's way holds the row. But PostgreSQL hands a row to those who wait for
it in order, and an applier that had reported the holder joined the end of that queue. The next waiter inherited
the row, and was found by the poll 25 ms later. A commit of 20 rows with one waiter on each held up all
replication on that member for half a second. Twenty clients that queued for four rows made a healthy member call
itself `lagging`. Our tests missed it because each had one loser to a row.

| Option | Why not, or why |
|---|---|
| Poll every millisecond | Every batch that takes longer would cost a query that locks PostgreSQL's whole lock table, with or without contention. |
| Never wait: `heap_update` with `wait = false` | PostgreSQL asserts that this is never used on a held row, and it would also stop at foreign-key locks that are no obstacle. |
| Lock each row first with `SKIP LOCKED` | A WAL record more for each row, and the waiter still wins the race for a freed row. |
| **Report the whole queue, and poll fast only after a report** | Chosen. |

The applier now reports the waiters first and then the holder. The sibling was the queue for a table: a client
that only *waits* for `LOCK TABLE` or `ALTER TABLE` is ahead of the applier too, and was not reported either.
After a report the member polls at 1, 2, 4 ms and so on, since a request can be lost and a newcomer can take
the row first. With a waiter behind each of 20 holders the commit is now visible after 36 ms, against 13 ms with
holders alone (on a busy machine).

**Cost to a sale:** none. The lock table is read only when a running transaction holds the row and somebody waits for it.

## The holder of an extension lock was taken for a rival

**The assumption:** all that `pg_blocking_pids` names hold their lock until they end. A backend that adds a page to
a table does not, and was rolled back for nothing: loaders of disjoint rows got `40001`. Asking `pg_locks` for
the kind of lock in a second query would be a race of its own, so `interlock.rivals()` reads the kind and the
holders in one look. The test stops a backend while it holds that lock.

## Equally busy members took turns at lagging

With all five disks capped alike, members went `lagging` 12 times in two minutes. **The assumption:** a member that
is behind the majority now is slower than the majority. Overloaded disks stall one after another, and each stall sent
a member's clients to others that were no better. Each member now tells the others whether it was too far
behind, or too often late, within the last minute. When most were, one steps aside only at ten times the
staleness bound. Nothing is lost by staying: its reads still wait until they are fresh, and its writers for their own commits.
The first two of five still step aside once, because nothing yet tells them from a member that is really slow.
This was tried in the simulation only (`flow/simulation.rs`), where five members that stall in turn lagged 30 times
in six rounds before, and twice now.
