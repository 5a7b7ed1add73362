# A table's file that is written over while PostgreSQL runs is not always noticed

**State:** open

**Scripts:** none.

**How it showed.** A tool writes an old copy over a table's file on a running member. That member lacks the later bookings, and says nothing.

**Mended.** A file that comes with its old time, as from `cp -a`, is noticed by that time. One that comes with the present time is now noticed by its pages (`landmarks.rs`).
The member remembers the newest page that it has seen in each file. If that page is older later, or is gone without a truncation in the WAL, the member stops serving and
fetches the database. Both take until the next inventory, normally a second.

**Cost.** Each inventory reads the headers of up to 4,096 pages. When a table has shrunk, the WAL since the last checkpoint is read once. A large file that is dropped gets
[a mark](crash-during-a-rewrite-discards-the-database.md) first, since it shrinks bit by bit.

**What stays.** The file can be read until that inventory. It is missed for good if the member has never seen a page that the copy lacks, if PostgreSQL writes that page
again first, or if the inventory finds the file empty. Of a large file only some pages are seen. Only `interlock check` finds those cases.

**Rejected.** `inotify` does not say who wrote, and `fanotify` says so only to a process with `CAP_SYS_ADMIN`, which a member should not have. PostgreSQL has no hook
where it reads a page, and would need the LSN of every page to refuse one.

**Test.** `faults::damaged_databases`: `a_file_that_is_put_back_while_postgres_runs_…`, the two of `a_file_that_is_written_over_while_postgres_runs_…`, and against false
alarms `files_that_postgres_shortens_or_empties_…`. What stays is in `open::disks::a_file_that_is_written_over_while_postgres_runs_is_served`. That now holds the member's
own process still while the page is written and replaced, since it would otherwise see it now and then. Its assertion is the same.

**Independent attack.** No false alarm came under [schema changes, vacuums, kills and power cuts](crash-during-a-rewrite-discards-the-database.md). [One was possible](emptied-file-passes-for-an-old-copy.md) on early releases
of PostgreSQL 15. The mark of a slow drop now has a test, `a_file_that_is_dropped_bit_by_bit_…`, which fails if the mark is not heeded. The change to the open test is sound: it forces the case that stays, and asserts the same.
By reading, a file is also missed if the member stops before its next inventory, or if the file is shorter and a checkpoint ends between two inventories.

No cure can be whole without a hook where PostgreSQL reads a page, but this is no proof that nothing more can be done. Landmarks could be taken from the WAL, which names every page that a
checkpoint has written. That was not tried: it means reading all WAL as it is written, and a mistake would strike all members at once.

## What to avoid

Stop a member before any tool writes in its data directory. If one has, run `interlock check`, or empty the directory so that the member fetches the database.
