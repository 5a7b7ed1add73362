# A cached plan read a new index with an older snapshot

**State:** mended

**Scripts:** `lanes/old-snapshot-reads-a-new-index-and-misses-rows.py` (K256).

**Found by** an independent test of schema changes.

**How it showed.** After `CREATE INDEX CONCURRENTLY`, a query found 10 or 19 of 20 bookings. Its snapshot came from a lane, or from `SET TRANSACTION SNAPSHOT`.

**Cause.** A member marks an index valid without waiting for old snapshots, and only the planner withholds it from those. A backend kept a newer transaction's plan, and then took on an older snapshot.
A takeover dropped plans only after a logged schema change, and an import never did.

**Fix.** A backend notes the youngest such index that its planner was offered. Whenever it takes on a snapshot, it drops its plans if the planner's own rule would withhold that index. So it does not matter what has made the index valid.

**Test.** `transactions::lane_hand_overs::a_snapshot_that_leaves_its_lane_reads_no_index_that_was_finished_after_it` and `an_imported_snapshot_reads_no_index_that_was_built_after_it`.

**Cost.** A look at each index when a table is planned.

**Options.** Dropping all plans at each takeover would have Django plan every write anew.

**Tried and failed.** A test whose plan was cached by a PL/pgSQL function passed without the fix. It takes a client's prepared statement.
