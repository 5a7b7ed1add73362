# A commit that does not fit on one member keeps that member down

**State:** open

**Scripts:** none

**Found by** the author of [the reserve for trials](trial-fills-a-majoritys-disks.md).

**How it showed.** A majority has room for a load or an index, and commits it. A member that has not says that its disk is full, and stays `stopped` until an operator makes room. The others go on, and nothing is lost.

**Cause.** Every member holds all data, and may skip no commit.

**Tried.** Whatever has not committed is [held to a reserve](build-fills-a-members-disk.md). To abort a job for one member's lack of room was [a bug of its own](another-members-full-disk-fails-a-job.md).

**Considered.** That member could leave an index invalid that no constraint needs. Its clients would then scan the table, on a disk that the next commits fill anyway. Rows and unique indexes have no such way out.

**Test.** `open::small_disks::a_member_serves_although_a_committed_index_does_not_fit_on_its_disk`.
