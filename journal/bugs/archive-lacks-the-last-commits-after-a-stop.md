# After an orderly stop, the archive lacked the last commits

**State:** mended

**Scripts:** none. It is K210.

**Found by** a reading of the manual, which admitted it.

**How it showed.** If all members were stopped and then lost, so were the commits of up to `flush_every`.

**Cause.** The archiver ended with the supervisor, before the member had drained.

**Fix.** After the drain a member logs a heartbeat, closes its segment and pushes all that waits.

**Test.** `operations::archive_ends::a_member_that_is_stopped_archives_its_last_commits`.

**Cost.** A stop takes up to 15 s longer if the repository hangs, and 2 s without a quorum. Commits that were not archived when all members crash are still lost with their disks.
