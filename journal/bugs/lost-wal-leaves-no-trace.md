# WAL that a disk loses after flushing it can go unnoticed

**State:** open

**Scripts:** none.

**How it shows.** A disk loses the end of the WAL and [the notes of those flushes](damaged-wal.md), and keeps a later write to `pg_xact`. A transaction then counts as
committed, though only a part of it is replayed.

**Mended.** The member follows the transactions that write rows in the WAL. If one has no end there and `pg_xact` calls it committed, WAL was lost. That covers every
transaction that has written a row in the segment where the last checkpoint began, or later. An index also no longer passes for unfinished if any page is newer than its first. The tests are
`a_wal_that_has_lost_a_commit_which_only_pg_xact_knows_is_noticed`, which failed before, and `a_power_cut_after_subtransactions_have_committed_makes_no_copy`.

**What stays.** A transaction whose surviving rows are all from before that segment. The WAL's lists of running transactions would name it, but they also name some
that had just committed, and those would condemn a sound database. And an index whose first page is the newest of the pages that were kept, which looks as if it had just been built.

**Test.** `open::disks::a_lost_commit_of_a_transaction_from_before_the_checkpoint_goes_unnoticed`.

**Independent attack.** No false alarm came under [kills and power cuts](crash-during-a-rewrite-discards-the-database.md). The reading began at the checkpoint, though the rest of its segment is always
kept. It now begins there, so the case of the open test is noticed: `a_wal_that_has_lost_the_commit_of_a_transaction_from_before_the_checkpoint_is_noticed`. The open test now switches segments after the first row, and asserts the same.

One cure is left to try. If every commit delayed the end of a checkpoint until it has left the list of running transactions (`DELAY_CHKPT_COMPLETE`), the checkpoint's own list could be believed.
That changes the path of every commit, and would not help with the index.

## What to avoid

Use disks that keep what they have flushed. If one may not have, empty the member's directory, so that it fetches the database.
