# An interrupted restore wrote into the next one

**State:** mended

**Scripts:** `interrupted-restore-writes-into-the-next-and-loses-bookings.py` (K289)

**Found by** an independent test of the operator's tools.

**How it showed.** Ctrl-C ended a restore while one read hung. When that returned, its worker overwrote a table of the second restore, which had 50,000 of 60,000 bookings.

**Cause.** A parent's death is signalled only to its child, and pgBackRest's workers are that child's children. They held no lock on the data directory.

**Fix.** `postgres/children.rs` starts every program that forks under a shell that kills the whole process group. The archiver's own pgBackRest had the same fault. A command's programs also inherit the data directory's lock, so the next run waits for one that is stuck in the kernel. Programs that only read end with their parent too.

**Test.** `operations::archive_ends::no_worker_outlives_a_restore_that_is_killed`.

**Cost.** One more shell for each run of pgBackRest.
