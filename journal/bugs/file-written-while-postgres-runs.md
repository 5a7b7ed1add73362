# A table's file that is written over while PostgreSQL runs is not always noticed

**State:** a limit

**Scripts:** none.

**How it showed.** A tool writes an old copy over a table's file on a running member. That member lacks the later bookings, and says nothing.

**Mended.** A file that comes with its old time, as from `cp -a`, is noticed by that time. One that comes with the present time is now noticed by its pages (`landmarks.rs`).
The member remembers the newest page that it has seen in each file. If that page is older later, or is gone without a truncation in the WAL, the member stops serving and
fetches the database. Both take until the next inventory, normally a second.

A tool that empties the file first, as `cp` does, or renames another into its place, as `rsync` does, is now noticed whatever pages the member has seen (`tripwires.rs`). The kernel takes away
a private copy of a file's first page when the file is emptied, and the member looks for that before each heartbeat. What PostgreSQL writes after it has emptied a file is newer than the WAL was, and an old copy is not.
This also covers `pg_xact`, `pg_multixact` and visibility maps. A file that stays empty or is deleted is judged by the catalog and the WAL (`emptied.rs`). The member takes a last look when PostgreSQL has ended,
and a checkpoint no longer hides a shorter file unless it has removed that part of the WAL.

A tool that writes in place, as `dd conv=notrunc` and `rsync --inplace` do, is now noticed by the WAL (`floors.rs`). The member follows that, and keeps for each page of a table or B-tree where its last change began.
The page must be newer than that in its file, once a checkpoint has passed the change. So must the image that PostgreSQL logs when it next changes the page, which still holds the earlier LSN: that shows an old page
which was read and written again. At a shutdown the member checks once more, and then also for pages that are zeros or gone.

**Cost.** Each inventory reads the headers of up to 4,096 pages. When a table has shrunk, the WAL since the last checkpoint is read once. A large file that is dropped gets
[a mark](crash-during-a-rewrite-discards-the-database.md) first, since it shrinks bit by bit. Each tripwire takes a page of memory: about 3 MB for a new database, and at most 4,096 pages.
A drop or a truncation costs a query of the catalog, at most twice a second. A thread reads all WAL, for at most 25 ms of every 125, and page headers for at most 5 ms a second. It keeps
up to 262,144 floors, in about 8 MB. Its last look can add 2 s to a stop. What this costs at the peak rate was not measured.

**What stays.** The file can be read until it is noticed, normally for 100 ms. A write in place trips no wire, and takes a second or more to find. With the present time, it is missed
if it spares the file's landmark and no page that it takes back has a floor. A page has none if it has not changed since PostgreSQL started, or since its table was last shortened, or lately enough to be among those that are kept;
if it belongs to another kind of index, a sequence, a map or `pg_xact`; or if a checkpoint removed its WAL before the member had read that. A copy from after the last checkpoint began is missed too, if PostgreSQL changes its pages again. A file has no wire before its first inventory, and a member that is killed within those 100 ms
may miss it too. Only `interlock check` finds those cases.

**Rejected.** `inotify` does not say who wrote, and `fanotify` says so only to a process with `CAP_SYS_ADMIN`, which a member should not have. PostgreSQL has no hook
where it reads a page, and would need the LSN of every page to refuse one.

**Test.** `faults::damaged_databases`: `a_file_that_is_put_back_while_postgres_runs_…`, the two of `a_file_that_is_written_over_while_postgres_runs_…`, the three with `unseen` in their names, and the three of `a_file_that_a_tool_…`. Against false
alarms there are `files_that_postgres_shortens_or_empties_…` and `a_table_that_a_vacuum_empties_…`. What stays is in `open::unnoticed::a_file_that_is_written_over_while_postgres_runs_is_served`. It now restarts the member
before the write, since its earlier cases are noticed and have become ordinary tests. For the floors there are `…_unseen_and_in_place_…`, `a_page_of_zeros_…`, `an_old_copy_in_place_…` and the two of `an_old_page_that_postgres_has_written_again_…`,
which all failed before, and against false alarms `pages_that_postgres_throws_away_unwritten_…`.

**Independent attack.** No false alarm came under [schema changes, vacuums, kills and power cuts](crash-during-a-rewrite-discards-the-database.md). [One was possible](emptied-file-passes-for-an-old-copy.md) on early releases
of PostgreSQL 15. The mark of a slow drop now has a test, `a_file_that_is_dropped_bit_by_bit_…`, which fails if the mark is not heeded. The change to the open test is sound: it forces the case that stays, and asserts the same.
That attack came before the tripwires.

**Second attack.** No false alarm came on ext4, tmpfs or overlayfs. Groups of three ran 1,760 rounds of truncations, vacuums, rewrites and builds, also of catalogs and temporary tables, beside 29 kills, transfers,
pauses, backups and runs of `tar` and `rsync`. None came after a restore, an import, a forced recovery or a start on a directory without `extents` either. The open test's old case is now an ordinary test, so nothing was lost when it began to write in place.

**Tried, and not enough.** The tripwires were the attempt at a whole cure. The open test shows that a write in place gets past them: the kernel keeps no trace that tells it from one of PostgreSQL's.
Of 19 ways to damage a running member's file and then stop or kill it, two went unnoticed, both in place and followed by a shutdown: `dd conv=notrunc` of an old copy, and a page of zeros.
The floors were the next attempt, and find both. We had feared that a relation which is dropped or rolled back, and so loses its buffers unwritten, would look old on every member at once. But the record of that
comes before the record of any checkpoint that misses those buffers, and files are judged only once the latter has been read. No false alarm came in 7,000 random statements or 90 s of the recorder's faults,
both with 2 MB of buffers, eager vacuums and frequent checkpoints, nor in the first 170 files of PostgreSQL's regression suite. Nobody else has attacked the floors, and no run changed enough pages to make a member forget any.
They are not whole either. Floors for all pages would have to outlast PostgreSQL and be exact after any crash, and an old page would still be served until the next look.
Only a check of each page that PostgreSQL reads could be whole, and that takes a change to PostgreSQL.

**Independent attack.**
Someone else then attacked the floors, and got no false alarm: 55,000 statements on all six kinds of index, with vacuums, truncations, rewrites (also of catalogs) and rollbacks, 1 to 4 MB of buffers and a checkpoint about each second, beside 57 stops, kills, pauses and transfers; nor from the benchmark's sales (only 400 a second, on a busy machine) and long work, nor from tables of 510,000 pages, or of about 285,000 with a clean stop. An old page that was written in place was noticed within seconds, and the changed open test is as strict, since its old case is now an ordinary test. File numbers were not reused, which takes a wraparound of OIDs within one life of PostgreSQL.

**Checked before it became a limit,** by someone who wrote none of the above, on a plain PostgreSQL 15.20 with page checksums. The steps were those of the test: one booking, a checkpoint, a copy of the table's file,
999 more bookings, a restart, and `dd conv=notrunc` of the copy under the running server. **775 of 1,000 bookings were left,** also after another restart, and seat 2 could be sold again despite its primary key.
The log had no warning, `verify_heapam` found nothing, and `pg_checksums` found no bad page, since an old page has a right checksum. So it is the same on PostgreSQL, which also misses the cases that a member notices.

## What to avoid

Stop a member before any tool writes in its data directory. If one has, run `interlock check`, or empty the directory so that the member fetches the database.

## A later look (K12)

One more way was thought through, and not built: to suspect any file whose time advances though the WAL has no record for it. That would pass the open test, whose table is idle. But it would miss the same old page in any file that sales
also write, which is the case that matters. Nor can any look at intervals be whole, since a backend can read the page before the next one. A whole fix must know the LSN of every page at each read, exactly, also after a crash. That is a second
durable copy of part of each page, in a directory that the same tool can write.

## The census

A second reader held that this rules out a whole fix, but not a better one. Suspecting a file by its time was rejected again: `touch`, or a write that fails on a full disk, would condemn a sound database, perhaps on all members.

Instead the member now reads the LSN of every page after PostgreSQL has started, and again when its file changes (`census.rs`). A page that is older than it was is a tool's. That needs no WAL, and so covers pages without a floor,
in busy files too, and in all kinds of index. It reads at most 4,096 headers at each inventory, and keeps at most 16 MB, for 16 GB of pages. Its cost at the peak rate was not measured.

The open test's case is now `faults::damaged_databases::an_old_page_in_place_is_noticed_though_…`. The open test has PostgreSQL change and write the old page before the member looks.
Also missed are pages that the census has not reached, maps and `pg_xact`.
