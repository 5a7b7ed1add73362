# A consumer that compares the feed's transaction ids with a snapshot's skips sales

**State:** open

**Scripts:** `feed-ids-do-not-fit-snapshots-and-a-copy-loses-sales` (K318).

**Found by** an independent test of the feed in 0.2.0.

**How it showed.** A consumer copies a table beside a running slot, and skips the transactions that `pg_current_snapshot()` says it has. Its copy lacks all 20 bookings that came after the snapshot, and nothing gives an error.

**Cause.** `Transaction::xid` (`crates/feed/src/plugins/mod.rs`) makes an id of the commit's position, but a snapshot has the member's own ids. It is [an older bug's](local-numbers-pass-for-the-groups.md) kind.

**Fix.** None has been tried yet. Left to try: refuse a snapshot's ids with `0A000` while the group has a slot, or give them in the feed's numbers, as `current_lsn` does for WAL positions.

**Test.** `open::feed::a_sale_after_a_snapshot_has_an_id_in_the_feed_that_the_snapshot_lacks`.
