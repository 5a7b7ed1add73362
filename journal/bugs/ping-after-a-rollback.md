# A ping succeeds in a transaction that has been rolled back, and so has lost its locks

**State:** open

**Scripts:** none.

**How it showed.** A holder had also written a row that another member then committed. It was rolled back to make way, and its advisory lock went to
the next. Its empty query was still answered as usual.

**Cause.** The gateway answers that itself in such a block, and keeps the error for a statement whose answer no driver ignores. It does not know whether
the transaction held locks.

**Tried.** Nothing yet. Ending the session, as [for a lost lock](ping-vouches-for-a-lost-lock.md), needs a report from the backend that it has a lock.

**Test.** `a_ping_does_not_tell_a_holder_that_it_was_rolled_back`, in `open/lock_holders.rs`.

**What to avoid.** To see that an open transaction still has its locks, send `SELECT 1`, and not the driver's ping.
