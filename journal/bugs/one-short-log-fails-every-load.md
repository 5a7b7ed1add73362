# One member whose log could not hold a load failed it

**State:** mended

**Scripts:** `another-members-full-disk-fails-a-healthy-members-write.py` (K110)

**Found by** that script. It was a regression of [the mend for a full log](load-fills-a-short-members-log.md).

**How it showed.** A load got `53100` from a follower, though its own member and a majority had room.

**Cause.** Any member aborted a job that its log could not hold, since a full log kept it down for good.

**Fix.** [A member with a full log now comes back](missed-load-fills-a-log.md). So it only votes that it has no room, and the job is aborted only if it needs that member.
Open jobs count together, where each under 16 MB used to escape.

**Test.** `faults::small_disks`: `a_load_commits_though_another_members_log_cannot_hold_it_…`, `…_the_leaders_log_…` and `a_load_that_would_fill_a_log_that_it_needs_…`.

**Cost.** The short member used to stay in service. It is now out until it has fetched the database, and the group can spare one member fewer meanwhile.

**Independent attack.** [A death while the load is open then stopped sales](full-log-and-a-dead-member-stop-sales.md), which is mended.
