# The build of an index, or the trial of a rewrite, filled members' disks

**State:** mended

**Scripts:** none

**Found by** the author of [the reserve for trials](trial-fills-a-majoritys-disks.md), by reading. The rewrite was found while this was mended.

**How it showed.** Members had 150 MB free, and an index took 120 MB and as much WAL. Its build ran to the end of the disk, on the client's member or in the trials of a majority. Whatever then needs WAL crashes PostgreSQL.
A concurrent build did the same in the maintenance worker, and `ALTER COLUMN TYPE` in its trial.

**Cause.** The reserve was checked only where a heap grows. And a trial was known by the time at which its transaction began, which the replay of a statement sets to the origin's.

**Fix.** A timer looks at the disk during a build, and during the copy that `VACUUM FULL` or `CLUSTER` makes. It fails one that has written 2 MB with `53100` once less than 96 MB is free (`capture/build_reserve.rs`).
A trial is known by a flag. The maintenance worker takes such an index up again when 96 MB more are free.

**Rejected.** A check at each row of the scan: a B-tree is written after that. An estimate beforehand: an expression's size is not known.

**Tests.** In `faults::small_disks`: `a_build_that_is_larger_than_the_disk_fails_and_leaves_its_member_in_service`, `the_trial_of_a_build_leaves_a_majority_that_is_short_of_room_in_service`, its like for a rewrite,
and `a_concurrent_build_that_would_fill_a_members_disk_waits_for_room`.

**Cost.** A build that would just have fitted gets `53100`. A concurrent index stays invalid on a member that is short of room, and keeps what it has taken until it is dropped.

**What remains.** [What has committed](commit-fills-a-members-disk.md) is never refused. The plain build of an extension's access method, such as `bloom`, is not watched.

**Independent attack.** The timer looked only after each 2 MB of compressed WAL, which were 93 MB of pages in a `VACUUM FULL` of padded rows (`compressible-copy-outruns-the-reserve.py`). It now looks at every tick, from 128 kB on. Only that script shows it.
