# A number was sold twice under a lock, by a holder that missed the last one's work

**State:** mended

**Scripts:** `row-lock-with-work-on-a-second-connection-sells-a-number-twice.py`, `function-misses-work-done-under-a-row-lock.py`,
`advisory-lock-misses-its-last-holder-and-sells-a-seat-twice.py`

**How it showed.** One client held a lock, wrote through a second connection, and rolled the first back. The next holder did not see that write.

**Cause.** Only an advisory lock's release was dated, and a grant went out before its date was known, with only what the manager had certified.

**Fix.** Every release is dated that no commit claims, that of a losing write set too, and a grant waits until that date is visible. That much is
carried over from `b1fc1ab`. It is not enough with locking off, where a snapshot may be unable to move: the statement that asked for a row or a
transaction's advisory lock then gets `40001`, and after a table lock so does the first read of a table that has changed. Locks that a client never
heard of are released without a date, or a queue of late waiters would never commit.

A client at REPEATABLE READ is treated alike for an advisory lock. It used to fail only at its commit, and its release was then not dated, although it
may have worked under the lock. If the lock is its first statement, its snapshot moves instead.

**Test.** `a_late_holder_at_repeatable_read_catches_up_or_never_hears_of_its_lock`, and more. In `transactions/lock_holders.rs`: `a_lock_protects_what_is_written_through_another_connection_however_its_holder_ends`,
`a_function_that_finds_a_row_free_sees_what_its_last_holder_did`. In `locks/src/manager.rs`:
`a_grant_waits_for_all_that_was_acknowledged_before_the_last_release`.

**Cost.** A grant after a rollback or an unlock waits for a read index, as do a new manager's first. More `40001` for those who read a busy table
before they lock. A field of the grant between members has a new meaning.

**Independent attack.** 24 pairs of locks, on keyless and partitioned tables and views too, with three endings and with locking on and off; and REPEATABLE READ over the
extended protocol. Row locks, advisory locks and strong table locks held against their own kind. Found: [work through `dblink`](failing-statement-hides-its-work.md),
[`SHARE UPDATE EXCLUSIVE`](two-migrations-hold-one-table-lock.md), and [locks of different kinds](locks-that-do-not-meet.md). The manager's unit test fails if a grant does not wait for its date.
