# A table's file that is written over while PostgreSQL runs is served as it is

**State:** open

**Scripts:** none.

**How it showed.** A tool writes an old copy over a table's file on a running member, without keeping its time. That member lacks the later bookings, and says nothing.

**Mended.** A file that comes with its old time, as from `cp -a`, `rsync -a` or `tar`, is noticed at the next inventory, normally within a second. The member stops
serving and fetches the database. Before, that inventory excused the file for good. The test is `faults::damaged_databases::a_file_that_is_put_back_while_postgres_runs_…`.

**Why the rest stays.** A write with the present time looks like PostgreSQL's own, and so does any file that PostgreSQL writes to before the next inventory.
Old pages have valid checksums. `inotify` does not say who wrote, and `fanotify` tells that only to a privileged process. Neither was tried, since
either would report the write only after it could have been read.

**Test.** `open::disks::a_file_that_is_written_over_while_postgres_runs_is_served`.

## What to avoid

Stop a member before any tool writes in its data directory. If one has, run `interlock check`, or empty the directory so that the member fetches the database.
