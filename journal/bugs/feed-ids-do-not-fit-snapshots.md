# A consumer that compares the feed's transaction ids with a snapshot's skips sales

**State:** open

**Scripts:** `feed-ids-do-not-fit-snapshots-and-a-copy-loses-sales` (K318).

**Found by** an independent test of the feed in 0.2.0.

**How it showed.** A consumer copies a table beside a running slot, and skips the transactions that `pg_current_snapshot()` says it has. Its copy lacked all 20 bookings that came after the snapshot, and nothing gave an error.

**Cause.** The feed makes an id of the commit's position, but a snapshot had the member's own ids. It is [an older bug's](local-numbers-pass-for-the-groups.md) kind.

**Mended in part.** A snapshot sees a prefix of the log, so it has an exact form in the feed's ids. While the group has a slot, a role with `REPLICATION` gets that (`crates/extension/src/feed/snapshots.rs`).
A monitor needs the member's ids from the same function, since it compares them with `relfrozenxid`. Other roles therefore get those as before. A superuser may be either, and gets `0A000` with both ways out.

| Not chosen | Why |
|---|---|
| The feed's ids for every role | Monitors that follow the manual would get wrong numbers without an error. |
| The feed's ids for superusers | The same, for those that log in as one. |
| Tell the two apart by the query, such as a call inside `pg_snapshot_xmin` | Both kinds of program make that call. |
| The feed's id from `pg_current_xact_id()` too | A transaction that only reads has none, and one that writes is refused the call. |

**Left.** The superuser's error, which PostgreSQL would not give. A consumer that takes its snapshot as a role without `REPLICATION` still gets the member's ids, and is not told.

**Tests.** `feed::snapshots`, and for what is left the two about snapshots in `open::feed`.

**Cost.** A superuser's or a replication role's monitor that calls `pg_current_snapshot()` needs another role, or `interlock.local_ids = on`, while there is a slot.
