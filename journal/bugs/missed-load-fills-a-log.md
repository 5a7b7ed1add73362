# A member that was away for a load stays down if its log cannot hold that

**State:** open

**Scripts:** `load-fills-the-log-of-a-member-that-restarts.py`

**Found by** an independent test of [the mend for members in service](load-fills-a-short-members-log.md).

**How it showed.** A load of 130 MB committed while a member with 100 MB for its log was restarted. It fetched the fragments until it was full, and stayed `stopped`.

**Cause.** The log cannot be trimmed before the job's end, which it has no room for.

**Why it stays.** The member would have to drop its log and fetch a database. It would forget what it has acknowledged, and members with equal disks would all do so together. A safe way must first know that a majority has committed past its log. That was not built.

**Test.** `open::small_disks::a_member_that_was_away_for_a_load_…`.
