# A donor that had shed a job made its recipient shed it too

**State:** mended

**Scripts:** none

**Found by** an independent reading of [the mend that lets a member shed a job](full-log-and-a-dead-member-stop-sales.md).

**How it showed.** A member with ample room fetched the database while a load was open. At the commit it stopped with "it had no room to keep job", and fetched the database again.

By reading, it could be worse. A vote stays in the log when its member fetches a database. So the job could commit on the vote of a member that no longer had its fragments, and be kept by less than a majority. That loss was not staged.

**Cause.** The mark of a shed job is in the checkpoint, and an offer holds the donor's checkpoint. The recipient's log then begins at the job's latest fragment.

**Fix.** A member says that it is not up to date while a job that it has shed is open. It also looks at the checkpoint itself before it offers that, since it may shed meanwhile, and a halted member's is an older one.

**Options.** To clear the mark in the offer does not help: the donor can no longer describe its log at the job's start, and the leader's may not reach there.

**Test.** `faults::small_disks::a_member_that_fetches_a_database_keeps_a_load_that_another_has_shed`. It does not reach the second look, at the checkpoint.

**Cost.** One more decoding of the checkpoint for each offer. With a minority out of order a donor is left: the origin never sheds, and if it is gone the others abort the job.
With two of three out of order, the origin down and another without a database, the third now gives none until the origin is back.
