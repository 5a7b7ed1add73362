# A member whose log was full passed for healthy

**State:** mended

**Scripts:** none

**Found by** a reader of the tests of small disks. It was a regression of [the log's reserve](missed-load-fills-a-log.md).

**How it showed.** The member stayed `lagging` and `/health` said 200, so no alert paged. The guide says that it is `stopped`.

**Cause.** The log used to fail at the end of its volume. Now it only takes no more entries.

**Fix.** A member that is out of service with a full log says that it is `stopped`. The room is also measured twice a second. That took up to 10 s, so a member could fetch a database just after room was made.

**Test.** `faults::small_disks::a_member_whose_log_alone_lacks_room_counts_as_stopped`. None shows the pace of the measurements.

**Cost.** Four `statvfs` a second.
