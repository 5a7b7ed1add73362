# A member that was away for a load stays down if its log cannot hold that

**State:** mended

**Scripts:** `load-fills-the-log-of-a-member-that-restarts.py`

**Found by** an independent test of [the mend for members in service](load-fills-a-short-members-log.md).

**How it showed.** A load of 130 MB committed while a member with 100 MB for its log was restarted. It fetched the fragments until it was full, and stayed `stopped`.

**Cause.** The log cannot be trimmed before the job's end, which it has no room for.

**Why we first left it.** The member would have to drop its log and fetch a database. It would forget what it has acknowledged, and members with equal disks would all do so together. A safe way must first know that a majority has committed past its log.

**Fix.** The log stops 8 MB short of the end of its volume, and stays open. So the member hears how far the others have committed. If it is still full after 5 s, and they are past it, it takes a state transfer,
which restarts its log at the donor's checkpoint. A full leader resigns. A log that did meet the end is opened again every 10 s.

**Options.** Emptying the log while it is closed would make the member a forgetful one, on a client's statement. Fetching whenever the disk is full would give up a large, sound database because of somebody else's file.
So the log must take a sixteenth of the volume, or 512 MB.

**Test.** `faults::small_disks`: `a_member_that_was_away_for_a_load_…` and `a_member_comes_back_though_its_backlog_…`.

**Cost.** A state transfer, and 8 MB of each log's volume. The thread that flushes asks for the free room after each 256 kB. While the job is open, a donor takes a checkpoint every 5 s in vain.
