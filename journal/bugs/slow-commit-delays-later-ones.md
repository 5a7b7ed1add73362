# A commit that is slow to apply delays all later ones on its member

**State:** open

**Scripts:** none

**Found by** earlier runs under load (K50), which saw pauses of 1 to 6 s from a GIN index, from floods of notifications, and from a GiST reader.

**How it showed.** One client inserted rows of 1,000 keys into a table with a GIN index, while another sold from a second table. A sale took 12 ms at the median, but 0.5 to 0.8 s at every 185th row, when the
index's pending list had grown to its limit. With `fastupdate = off` the slowest took 0.1 s. That was one run of each, with a debug build on a busy machine.

**Cause.** An applier empties that list, as the inserting backend would on PostgreSQL. Other appliers may go on writing, but [each batch commits only after the one before it](../../crates/replicator/README.md#applying-side-by-side-in-order).
So any work or wait in one applier is a pause for all. The notifications and the GiST reader were not run again.

**Why it stays.** A snapshot is one position of the log, and certification, barriers and crash recovery all go by that number. If the sale became visible first, a snapshot would have a gap, and two members could show two commits in opposite orders.
To answer the sale before it is visible only moves the wait to its client's next statement, and could acknowledge a commit that is then [voided](failing-commit-waits-for-a-dead-member.md). Each source can only be made faster by itself.

**Made faster.** GIN's pending lists are now emptied in the background, and cold rows make a job: see [slow-to-apply](../slow-to-apply.md).

**Test.** `open::hangs::a_sale_passes_a_commit_to_another_table_that_is_slow_to_apply`.

**The spells of 6 s with one member of five down** (K49) may be such pauses, but their cause is not proved, and no test shows them. They were seen once, on separate machines at `d0ce078`. That build reloaded PostgreSQL's settings to move `max_wal_size`, which was
later found to [starve autovacuum and bunch a checkpoint's writes](../checkpoints.md), and is gone. And four members carried 73% of the peak of five, or about 90% of their own, at which [queues alone gave a p99 of 1.1 s](../room-to-lose-a-member.md).
Only that run, repeated, can settle it.

## What to avoid

Leave the group [room to lose a member](../room-to-lose-a-member.md).
