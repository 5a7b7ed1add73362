# A GiST build on deleted rows filled one member's disk

**State:** mended

**Scripts:** `gist-build-on-deleted-rows-fills-one-members-disk.py`

**How it showed.** A long read on one member kept deleted long values alive there. `CREATE INDEX` succeeded on its origin, and that member's build grew without end or failed.

**Cause.** Values were held to the index's limit only on the origin, only after the build, and only if they were alive. A build also takes the rows that an old snapshot can see.

**Fix.** Every GiST build scans through a filter (`table/gist.rs`). It leaves out a deleted row that is too long, and has PostgreSQL keep the index from older snapshots, as after a
broken chain of updates. On the origin, a live value that is too long gets `54000` before it is in the index.

**Test.** `data::unfit_entries::a_build_leaves_out_long_values_that_only_an_old_snapshot_can_see`.

**Cost.** None that we know of.

**Rejected.** Raising `54000` for the deleted row. Whoever deletes the long values and tries again would then fail for as long as any snapshot is older.

**Independent attack.** A `REINDEX` under the old snapshot keeps the index from it, and the snapshot still finds its row. With a B-tree, BRIN or an expression that fails on the deleted row, the statement fails on all members, and none is left with an index.
