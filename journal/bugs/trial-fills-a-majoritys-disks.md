# The trial of a load kept a majority down

**State:** mended

**Scripts:** `trial-of-a-load-keeps-a-majority-down.py`

**Found by** an independent test of the mends of full disks (the rest of K195).

**How it showed.** Two of three members had 300 MB free. A load of 150 MB through the third crashed their PostgreSQL on its WAL, and they stayed `stopped`.

**Cause.** Only clients were held to the reserve of the disk.

**Fix.** So is a job's trial, which then votes `NoRoom`. A job that has committed is never refused. Our first try looked only where clients' rows are checked, which a worker's do not pass. Its test still passed most times, since [another check](load-fills-a-short-members-log.md) came just in time.

**Test.** `faults::small_disks::the_trial_of_a_load_leaves_a_majority_that_is_short_of_room_in_service`.

**Cost.** A load that would just have fitted gets `53100`. Builds and rewrites got their reserve [later](build-fills-a-members-disk.md).
