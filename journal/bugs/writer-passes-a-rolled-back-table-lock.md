# A writer that was cut off passes a table lock that was rolled back

**State:** open

**Scripts:** none

**Found by** an independent test of the gateway.

**How it shows.** A member is cut off while it has an open writer that is [optimistic](optimistic-write-guards-nothing.md), or has only inserted into a table without a key.
Another client gets `LOCK TABLE`, reads and rolls back. The member returns, and the writer commits (D99). So an export that locked to wait out all writers has a gap.

**Cause.** Such a writer holds no lock in the group that it could lose, and a lock that is rolled back leaves no claim in the log.

**Options.** Not tried: failing every writer whose member was evicted, or logging each table lock.

**Test.** `open::modes::a_writer_that_was_cut_off_does_not_pass_a_table_lock_that_was_rolled_back`, for the optimistic writer.

## What to avoid

End the lock's transaction with `COMMIT`, which claims the lock even if nothing was changed. Both kinds of writer then got `40001`, in one run each
with `SHARE`, `EXCLUSIVE` and `ACCESS EXCLUSIVE`, with a `READ ONLY` holder, and with the leader cut off. After `ROLLBACK` both committed.
