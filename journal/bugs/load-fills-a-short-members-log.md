# A load left a member down for good, with a full log

**State:** mended

**Scripts:** `rolled-back-load-fills-a-short-members-log.py`

**Found by** an independent test of the mends of full disks. It was a regression of [one of them](one-short-disk-fails-every-load.md).

**How it showed.** A member with 100 MB for its log stored the fragments of a load of 250 MB until it was full. Once its test no longer enlarged the disk, a load that did fit kept it down too.

**Cause.** The log of an open job cannot be trimmed, and a full log cannot take the job's end. In the second case the member fell behind and stopped, and then waited for 64 MB on the log's volume, which only going on would have freed.

**Fix.** A job says its size as it begins, and a member whose log could never hold it aborts it with `53100`. While its log is open, a member waits only for room for its database.

**Options.** The member could give up its log and fetch a database. It would then forget entries that it has acknowledged, on a client's statement.

**Test.** `faults::small_disks`: `a_load_that_would_fill_a_members_log_…` and `a_load_commits_though_another_members_log_is_short_of_room`.

**Cost.** One member in service can again fail a load, if that is over 16 MB and cannot fit in its log.
So K110's script, whose load is as large as that member's free room, fails again. We keep the fix, since a member that stays down is worse.

**Later** [that abort was taken out again](one-short-log-fails-every-load.md), once a member with a full log had a way back.
