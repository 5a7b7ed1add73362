# A commit that met a full disk three times was reported as one that crashes PostgreSQL

**State:** mended

**Scripts:** none; found by reading

**How it showed.** The member became `stuck` and did not try that commit again, even with room. If a majority ran out of room alike, the operator was advised to void a sound commit.

**Cause.** Whatever was being applied when a replicator ended was counted, whyever it ended.

**Fix.** The supervisor, which knows the cause, decides. A full disk and a failure of the log do not count.

**Test.** `faults::recovery::a_commit_that_keeps_meeting_a_full_disk_is_not_taken_for_one_that_crashes_postgres`.

**Cost.** None.

**Independent attack.** By reading, a full disk counts neither as a crash nor against the database, also if the rollback has made room again.
[A function could pretend one](function-pretends-a-full-disk.md), and so keep a member down.
