# A number was sold twice after a statement had sold through `dblink` and then failed

**State:** mended

**Scripts:** none. It was found by attacking [another fix](next-holder-misses-the-last.md).

**How it showed.** A statement took one lock, sold through `dblink`, and got `40001` for being late for a second. The first lock's next holder missed that sale.

**Cause.** All locks of the failing message were released without a date, as if nothing could have been done under them.

**Fix.** Only the grant that came too late is. So are those of a query whose rows are held back, and of a session's lock that fails its commit in the
same message, unless a volatile function in C was called meanwhile.

**Test.** `what_a_failing_statement_did_through_dblink_is_seen_by_the_next_holder`, in `transactions/lock_holders.rs`.

**Cost.** Waiters for a failing statement's earlier locks get `40001` if their snapshots cannot move, as they did when those were taken by an earlier message.

**Independent attack.** The sale went through a `DO` block, a single statement, a pipeline, a savepoint, a session's lock, and an error of another kind, caught and not. The next holder got `40001` each time, and no number was sold twice.
