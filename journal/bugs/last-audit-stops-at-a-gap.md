# The last audit of pages stopped where the WAL had a gap

**State:** mended

**Scripts:** none

**Found by** the test suite, once its groups were fast enough to finish a story between two audits.

**How it showed.** A page of zeros that was written over a table just before a shutdown went unnoticed, and the member served an empty table after its restart.
`faults::damaged_databases::a_page_of_zeros_that_is_written_unseen_is_noticed_at_the_shutdown` failed in 106 runs of 160, with its data in memory.

**Cause.** A checkpoint had removed the segment that the auditor was reading. It then skipped to the oldest record that was left, and left the reading to its next look. The look at a shutdown has no next one.

**Fix.** A look reads on after it has skipped (`member/src/integrity/min_page_lsn.rs`). The same test, unchanged, then failed in 0 runs of 100.

**Wrong guess.** That the auditor's first look had come after the checkpoint. It comes every 100 ms.

**Cost.** None.
