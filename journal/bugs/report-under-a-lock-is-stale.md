# A report under a lock was stale, and an insert called a taken value free

**State:** mended

**Scripts:** none.

**How it showed.** The documents excepted both from promise 8. We reproduced a read-only transaction that missed sales under `LOCK TABLE`, a read that
missed the last holder of a table, row or advisory lock, and an `INSERT` at REPEATABLE READ that passed an exclusion constraint while another member moved
the row.

**Cause.** All rested on the verdict, which a transaction that only reads, or is rolled back, never gets.

**Fix.** `LOCK TABLE` in a read-only transaction passes a barrier, which is now [its fence](table-lock-and-row-lock-are-held-at-once.md). If a snapshot cannot move past a lock, the group is asked about the lock's claim
before a table is read. A constraint's check that may have missed a row starts again, as it did only within a savepoint. Both exceptions are gone from
the documents.

**Test.** `a_report_under_a_lock_is_current_or_fails` in `transactions/snapshots.rs`, and `a_check_that_is_never_certified_does_not_miss_a_moving_row`
in `transactions/moving_rows.rs`.

Three tests in `moving_rows.rs` asserted that such a check misses the row and then loses with `40001`. They now demand the violation itself, in the same
interleavings.

**Cost.** An entry in the log for each such question, and `40001` for some transactions that only read.

**Independent attack.** Reads after a row, table or advisory lock whose last holder committed were current or failed, on keyless tables too. The three changed tests were
judged: they keep their interleavings and demand the violation that PostgreSQL gives, which rules out the miss that the old ones required. They are stricter, though they no longer reach the claim behind
such a miss.
