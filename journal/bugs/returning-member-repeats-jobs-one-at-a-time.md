# A returning member repeated large commits one at a time, and never caught up

**State:** mended

**Scripts:** `returning-member-repeats-large-commits-one-at-a-time-and-never-catches-up.py` (K273).

**Found by** an independent test of the peak.

**How it showed.** Beside six clients that imported 2,100 rows at a time, a member that was away for 8 s went from 10 s behind to 18.

**Cause.** Members in service try up to 24 jobs at once. One that was recovering tried none, and one that lagged none whose commit it had read. Each job was done at its commit, alone.

**Fix.** Such a member gives jobs [head starts](../../crates/replicator/src/jobs/README.md#head-starts), at the places of the log where the others began their trials.

**Test.** `faults::head_starts::a_member_that_returns_does_jobs_side_by_side_however_far_ahead_their_commits_lie`. The script passed once, on four cores and a debug build: 7 s behind at 3,900 rows a second, the member was online within 10 s. It asks for ten cores, and has not been run so.

**Cost.** A recovering member may read part of its log twice, and may begin a job that is aborted later. It begins a job again if that is still open when it has caught up.

**Rejected.** To begin every open job: one that crashes PostgreSQL would do so at each start, before its abort is read. To go by the commits that have been read alone: the schedule holds 4,096, which is a seventh of a second at the peak.

**Not covered.** Jobs that followed one another in the log do so here too. The member gains on them by the time that their origins took, and by not being paced.

**Independent attack.** A head start is a trial, which is refused before the disk is full. Its dead rows stayed, and the job was then written again: a member with 520 MB free filled its disk with a load of 244 MB, which 0.2.0 took (`head-start-fills-a-disk.py`).
A job now gets a head start only if the free room is 32 times the size of all that are running. A member with less does them one at a time, as before. The test is `a_member_that_returns_with_little_room_writes_a_load_only_once`.
