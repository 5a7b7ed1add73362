# One failed write of the log, beside a dead member, stopped sales until `vouch`

**State:** mended

**Scripts:** `one-failed-log-write-beside-a-dead-member-stops-sales-for-good.py`

**Found by** an independent test of the core.

**How it showed.** One member of three was down, and another's log met one failed flush, a failed write or a full disk. The disk then worked again, and nothing sold.

**Cause.** Any error of `Log::write` made the member a suspect, which only a trusted majority or everyone can clear. The reason was that after a failed flush a log can show a frame that its disk lacks.

**Fix.** A failed write counts as a crash at that point: nobody has heard of it, and the witness names both ends that the log may have. A start that finds a write under way writes the last frame again and flushes it, before it reads the log back past the cache. That also covers a process that dies just after its flush has failed.

**Test.** `faults::failing_disks::sales_go_on_beside_a_dead_member_once_the_failing_disk_works_again`. In `logstore/tests/failed_flush.rs` a cache keeps showing what the disk lacks.

**Cost.** Such a start reads the last segment once more. A disk that has reported an error is trusted again if its log reads back whole.
