# A refill dropped a sale in a partition that it had not read

**State:** mended

**Scripts:** `refill-drops-a-sale-in-a-partition-that-it-has-not-read.py`

**Found by** an independent test of schema changes (K342).

**How it showed.** A migration copied a partitioned table, emptied it and filled it again. A sale in a partition that was attached meanwhile, or that the copy had pruned, was gone.

**Cause.** A table counted as used only if a plan had named it.

**Fix.** `locks/lineage.rs`: it counts as used from the first use of any of its ancestors, and its attachment counts as a change of its rows. Refills, discards and sequences that go back all ask there.

**Tried and failed.** That alone left REPEATABLE READ open. The lock of the `TRUNCATE` moved the snapshot, since no table that a plan had named had changed. So a use keeps its position through such a move.

**Test.** `ddl::refills::no_refill_in_any_mode_drops_a_sale_that_its_copy_has_missed`.

**Cost.** The `40001` also comes if the new partition is empty, or if the transaction never cared for the pruned one. Lock the parent before reading it.

**Independent attack.** A loader that only inserted into the parent got `40001`. Such an insert no longer counts for the partitions: `ddl::refills::a_loader_that_reads_nothing_refills_a_busy_partition`.
