# One member that was short of disk failed the large transactions of all

**State:** mended

**Scripts:** `another-members-full-disk-fails-a-healthy-members-write.py` (K110)

**Found by** an independent test of the known bugs, which followed up a `53100` in a test of full disks. That test's own failure had [another cause](../unsteady-tests.md).

**How it showed.** A load of 300 MB through the leader got `53100` from a follower with 300 MB left, though a majority could store it. An index that did not fit on one member got `40001` at every try.

**Cause.** Any one member aborted a job when its log neared the end of its disk, or when its trial reached it. It could not know whether the others had room.

**Fix.** Such a member votes `NoRoom`, and gives up its trial. The job commits without it. It is still aborted, with `53100`, if the origin or too many members have no room, so no job fills a majority's logs.

**Options.** Had a short member simply left service, equal disks would all have filled, with no majority left to abort the job.

**What is left.** If it is the WAL that meets the end of the disk, PostgreSQL crashes. That aborts the job with `40001`, as any crash of a trial does. The member is then out of service if under 64 MB are free.

**Test.** `faults::small_disks::a_load_commits_though_another_members_log_is_short_of_room` and `an_index_is_built_though_another_members_disk_has_no_room_for_it`.

**Cost.** A new vote in the log of format 8. The short member used to stay in service. It now stops if the committed job does not fit, until its operator makes room.
