# A commit that waited for a table lock sold a number that the next holder of its row had sold

**State:** mended

**Scripts:** none. It is a variant of `row-lock-with-work-on-a-second-connection-sells-a-number-twice.py`.

**How it showed.** Ann holds a row `FOR UPDATE`, takes the next number, and also writes a table that somebody has locked. Her `COMMIT` waits. Bob gets the row, takes the same number through a second
connection, and rolls back. The table's lock is released, and Ann commits. Clients that mixed row locks, table locks and schema changes met it twice in about 1,200 sales, without any fault.

**Cause.** A write set that a fence turns away gives up its locks, since the fence's owner may be waiting for them. It was then submitted again under its claims alone, and a holder that rolls back makes no claim to lose to.
Only one with an advisory lock was failed.

**Fix.** It takes its locks again first, all or none. It gets `40001` if they do not come free in time, or if another's release of one is dated after the position at which it last had them.

**Test.** `a_commit_that_waits_out_a_fence_does_not_overlook_the_next_holder_of_its_locks`, in `transactions::lock_kinds`. `a_holder_whose_locks_nobody_has_used_waits_out_a_fence` shows that others still commit.

**Cost.** A round trip to the lock manager for each further submission. One with more than 1,024 locks gets `40001` instead.

**Independent attack.** The lock manager was killed, or frozen, before Bob took the row, while he held it, and after he had let go. Ann got `40001` each time, and no number was sold twice.
A new manager counts every lock as released when it opened, so any commit since her hand-off then fails her. Without one she committed.
