# A migration passes a transaction that has only described a statement on a partitioned table

**State:** mended

**Scripts:** none. It is what remains of [this](bound-write-leaves-no-claim.md).

**Found by** an independent tester of that fix.

**How it shows.** A client sends a Describe for a cached query of a partitioned table, never runs it, and writes one of the partitions. A migration on another member runs `LOCK ONLY` on the parent, and misses the
transaction's writes. Both commit. On PostgreSQL the migration would wait. A partition that was only bound, and that a generic plan then prunes, is not claimed either, though `LOCK TABLE` now waits for that one.

**Cause.** PostgreSQL takes the same lock by itself, once in each backend, to learn a partition's bounds. That one must not count, or ordinary sales would lose at random to whoever locks the parent.

**Tried.** Reading the backend's own locks, which mended the other cases. The lock table shows that a lock is held, and not why.

**Tried and failed.** Excusing the parent's lock only if the backend has in fact worked out the partition's bounds. That gave `40001` in the test's case, in a fresh backend. Both still committed if the backend had written the partition
in an earlier transaction, as a pooled one has, or if the Describe followed the write. It would have turned the test green and left the bug, so it was not kept.

**Not tried.** Having the gateway tell the backend of each Bind and Describe that no Execute follows.

**Mended** by [every member holding the strong locks](../table-locks-on-every-member.md). The migration waits for the lock, whyever the backend has it.

**Test.** `transactions::strong_locks::a_described_parent_is_held_by_a_sale_that_writes_its_partition`.

**Independent attack.** It shows as described, with locking off and on.
