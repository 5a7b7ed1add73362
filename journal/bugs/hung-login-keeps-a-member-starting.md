# A member whose logins hung stayed `starting`

**State:** mended

**Scripts:** none

**Found by** a rerun of the script for a removal that leaves too few databases. It was a regression of [the deletion of orphaned files](crash-leaves-the-files-of-a-new-table.md).

**How it showed.** The member neither said that it was `stopped`, nor restarted its PostgreSQL.

**Cause.** The checks after a recovery log in, and the watch for a hang began only after them.

**Fix.** It runs beside them too. A time limit would not do, since they may read large indexes.

**Test.** `faults::supervision::a_postgres_whose_first_login_hangs_is_started_again`.

**Cost.** One more login at each start.
