# A table's file that is written over while PostgreSQL runs is not always noticed

**State:** open

**Scripts:** none.

**How it showed.** A tool writes an old copy over a table's file on a running member. That member lacks the later bookings, and says nothing.

**Mended.** A file that comes with its old time, as from `cp -a`, is noticed by that time. One that comes with the present time is now noticed by its pages (`landmarks.rs`).
The member remembers the newest page that it has seen in each file. If that page is older later, or is gone without a truncation in the WAL, the member stops serving and
fetches the database. Both take until the next inventory, normally a second.

A tool that empties the file first, as `cp` does, or renames another into its place, as `rsync` does, is now noticed whatever pages the member has seen (`tripwires.rs`). The kernel takes away
a private copy of a file's first page when the file is emptied, and the member looks for that before each heartbeat. What PostgreSQL writes after it has emptied a file is newer than the WAL was, and an old copy is not.
This also covers `pg_xact`, `pg_multixact` and visibility maps. A file that stays empty or is deleted is judged by the catalog and the WAL (`emptied.rs`). The member takes a last look when PostgreSQL has ended,
and a checkpoint no longer hides a shorter file unless it has removed that part of the WAL.

**Cost.** Each inventory reads the headers of up to 4,096 pages. When a table has shrunk, the WAL since the last checkpoint is read once. A large file that is dropped gets
[a mark](crash-during-a-rewrite-discards-the-database.md) first, since it shrinks bit by bit. Each tripwire takes a page of memory: about 3 MB for a new database, and at most 4,096 pages.
A drop or a truncation costs a query of the catalog, at most twice a second.

**What stays.** The file can be read until it is noticed, normally for 100 ms. A tool that writes in place, as `dd conv=notrunc` and `rsync --inplace` do, trips no wire. If it gives the file the present time, that is
missed for good when the member has never seen a page that the copy lacks, or PostgreSQL writes that page again first. A file has no wire before its first inventory, and a member that is killed within those 100 ms
may miss it too. Only `interlock check` finds those cases.

**Rejected.** `inotify` does not say who wrote, and `fanotify` says so only to a process with `CAP_SYS_ADMIN`, which a member should not have. PostgreSQL has no hook
where it reads a page, and would need the LSN of every page to refuse one.

**Test.** `faults::damaged_databases`: `a_file_that_is_put_back_while_postgres_runs_…`, the two of `a_file_that_is_written_over_while_postgres_runs_…`, the three with `unseen` in their names, and the three of `a_file_that_a_tool_…`. Against false
alarms there are `files_that_postgres_shortens_or_empties_…` and `a_table_that_a_vacuum_empties_…`. What stays is in `open::disks::a_file_that_is_written_over_while_postgres_runs_is_served`. That holds the member's
own process still while the page is written and replaced. It now writes in place, since its old case is noticed. Its assertion is the same.

**Independent attack.** No false alarm came under [schema changes, vacuums, kills and power cuts](crash-during-a-rewrite-discards-the-database.md). [One was possible](emptied-file-passes-for-an-old-copy.md) on early releases
of PostgreSQL 15. The mark of a slow drop now has a test, `a_file_that_is_dropped_bit_by_bit_…`, which fails if the mark is not heeded. The change to the open test is sound: it forces the case that stays, and asserts the same.
That attack came before the tripwires.

**Second attack.** No false alarm came on ext4, tmpfs or overlayfs. Groups of three ran 1,760 rounds of truncations, vacuums, rewrites and builds, also of catalogs and temporary tables, beside 29 kills, transfers,
pauses, backups and runs of `tar` and `rsync`. None came after a restore, an import, a forced recovery or a start on a directory without `extents` either. The open test's old case is now an ordinary test, so nothing was lost when it began to write in place.

**Tried, and not enough.** The tripwires were the attempt at a whole cure. The open test shows that a write in place gets past them: the kernel keeps no trace that tells it from one of PostgreSQL's.
Of 19 ways to damage a running member's file and then stop or kill it, two went unnoticed, both in place and followed by a shutdown: `dd conv=notrunc` of an old copy, and a page of zeros.
Landmarks from the WAL were not built. They would leave the same two gaps, the time until the next look and a page that is written again. And a relation that is dropped or rolled back loses its buffers unwritten,
perhaps before the record of that is flushed, so its file would look old on every member at once. Only a check of each page that PostgreSQL reads could be whole, and that takes a change to PostgreSQL.

## What to avoid

Stop a member before any tool writes in its data directory. If one has, run `interlock check`, or empty the directory so that the member fetches the database.
