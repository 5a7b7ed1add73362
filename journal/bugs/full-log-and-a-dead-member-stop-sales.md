# A load filled one member's log, and then one dead member stopped all sales

**State:** mended

**Scripts:** `load-fills-one-log-and-one-dead-member-stops-all-sales.py`

**Found by** an independent test of [the mend that lets such a load commit](one-short-log-fails-every-load.md). It was a regression of that: the load used to get `53100`.

**How it showed.** One member of three had no room in its log for a load, and another died while that was open. Nothing committed until the dead one was back, or the volume was enlarged.

**Cause.** The job's abort needs the full member, and lay behind fragments that it had no room for. A donor's state goes no further than the start of an open job.

**Fix.** Such a member [sheds the job](../../crates/replicator/src/jobs/README.md#shedding): it trims the fragments like any other entries, and fetches the database only if the job commits.
That needs a majority of votes, and each voter has all fragments. A full log also brings on a checkpoint.

So a member can now acknowledge a commit that it cannot apply. It used to trim its log to the donor's checkpoint as a transfer began, and the donor's loss would then have lost that commit. It now waits for a majority with databases, [even if its disk is full](full-recipient-trims-a-commit.md).

**Options.** Letting small entries into the reserve does not help, since a log has no holes. Aborting unless a member is to spare would fail every such load in a group of three again.

**Test.** `faults::small_disks`: `sales_go_on_if_a_member_dies_while_an_open_load_fills_anothers_log` and `a_member_that_fetches_a_database_keeps_the_entries_…`.

**Cost.** A member that was away reads the whole load before it fetches the database. Shedding needs a running PostgreSQL, so a member that starts with a full log has only 5 s for it.
