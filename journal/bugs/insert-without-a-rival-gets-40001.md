# An insert that conflicted with nothing got `40001`

**State:** mended

**Scripts:** none. [The audit](../independent-check.md) saw it 9 times in 24,240 inserts under faults, with locking on, and kept no messages.

**How it showed.** We froze a member in the middle of an insert. It lost its locks, and the insert failed, although its client had seen nothing and nobody wanted its key.
That is one way to get the audit's errors, and we cannot show that it was theirs.

**Cause.** The gateway ran a transaction again after a conflict, but not after the loss of its locks.

**Fix.** It now does. That is carried over from [the work that was set aside](../set-aside-work.md). A client that has seen part of its transaction still
gets `40001` when its member is evicted, as [the guide](../../docs/applications.md#locking-for-programs-that-never-retry) says. The audit's inserts are of that kind, since they commit by a message of their own.

**Test.** `transactions::as_postgresql::an_insert_whose_member_was_frozen_is_run_again_if_its_client_has_seen_nothing`. A backend that notices the loss by itself passes that too,
so `a_statement_whose_locks_were_lost_on_the_way_to_the_log_is_run_again`, in the gateway, covers the rest.

**Cost.** None.
