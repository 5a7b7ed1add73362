# After writes that failed, a member answered without confirmed bookings, and then lost some

**State:** mended

**Scripts:** `failed-write-makes-a-member-lose-bookings.py` (K331).

**Found by** an independent test of storage.

**How it showed.** A thin volume ran out for some seconds, and the kernel dropped the pages that it could not write. The member counted half of the bookings, gave the empty pages to new rows, and lacked 2,000 for good.

**Cause.** PostgreSQL hears of such an error only at its next checkpoint, and takes a page of zeros for an empty one.

**Fix.** After each read PostgreSQL asks the kernel for the file's error, and ends before it uses the page (`extension/src/data/lost_writes.rs`). The kernel notes the error before it can drop the page, so no clock is involved. The member asks too, ten times a second, about the 64 files that were written last. After an error from either, or from a flush, it fetches the database. If no other member has one that works, it recovers its own, which is sound since no lost page was used.

**Test.** `faults::lost_writes`, with a rig that loses a page and keeps its error as Linux does: for a read while the member's process stands still, for no read at all, and for a donor's checkpoint. The script uses a real thin volume.

**Cost.** One more system call for each read of PostgreSQL's, and 64 descriptors. A failed flush of a table now costs a transfer, where it cost a crash recovery.

**Tried and failed.** The check of reads alone kept the answers right, but the first client to ask lost its connection, and the script took that for a fault. **Rejected.** A timer alone leaves a tenth of a second for wrong answers. To treat the database as a torn copy would stop a group whose members share one pool, until an operator came.

**Not covered.** Linux reports the error to a descriptor that is opened later only if nobody has had it yet. Whoever has it sets a flag that every read looks at. But a process that opens the file and reads a lost page between those two steps would use it; the member then still fetches the database. The kernel also forgets the error with the file's inode, if nobody holds that: the member holds the 4,096 that were written last. An overlay file system does not pass the question on.

**Independent attack.** On real thin volumes no confirmed row was missing: on one of three members, on a sole one, and on all three at once. By reading, a checkpoint could succeed just after the member had taken the error, and give up the page's WAL. A flush now looks at the flag too; no test forces that order. When all three disks failed, two members copied from the third though each could have recovered its own, so sales waited for a copy.
