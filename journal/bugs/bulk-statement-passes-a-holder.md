# A bulk statement passed a holder

**State:** mended

**Scripts:** `bulk-update-and-an-optimistic-row-lock-pass-each-other` (K136), `long-upsert-skips-a-row-that-is-being-deleted` (K137).

**Found by:** an independent test of transactions and conflicts.

**How it showed.** Past its 8,192nd row, an `UPDATE` wrote a row that an optimistic transaction held `FOR UPDATE`, and `ON CONFLICT DO NOTHING` skipped a row that was being deleted. A plain `INSERT` was likewise refused such a value, without a wait.

**Cause.** An optimistic row lock did not share its table's key. The wait for deleters had a limit. And an index could refuse a row whose lock was still owed.

**Fix.** Every row lock shares its table, and that wait has no limit. A row that a constraint may refuse takes its locks first.
Locks are [owed](../../crates/extension/src/locks/README.md#bulk-statements) only within one query, and never while another runs.

**Other option.** Without owed locks every `INSERT ... SELECT` would take a round trip for each row: three hours for a million, 10 ms from the leader.

**Test.** In `transactions::bulk`: `a_bulk_update_and_an_optimistic_row_lock_wait_for_each_other`, `a_long_upsert_waits_for_the_deleter_of_its_last_row`.

**Cost.** A round trip for each row that `DO NOTHING` skips, that has an exclusion constraint, or that a loop or a trigger writes by a query of its own. One more search of each unique index for a row whose locks are owed.

**The same mistake elsewhere.** A row that was written under the lock on all rows owed nothing, and so was not checked either. With `interlock.locking` on, one who had only locked it earlier failed that `COMMIT`.
`a_row_that_another_has_only_locked_does_not_fail_the_commit_of_a_later_bulk_update` shows it. `b8c851d8` asserted at the hand-off, in debug builds, that each claim on a row has a lock that is old enough, or was checked.
Its first whole run found two more claims without a lock, which failed an import's test and the fuzzer's: any row of a table whose OID is below 16,384, as from single-user mode, and
`INSERT; ANALYZE; UPDATE` of one's own row without a key. We took the assertion out, and it came back with the mends of [the first](imported-table-passes-for-built-in.md) and [the second](own-row-is-claimed-after-a-cut.md).
That assertion found one more under random load with low thresholds: past 8,192 updated rows without a key, the cut claimed the earlier ones' references from before their locks.
We saw no `COMMIT` fail by it. It now takes 262,144 such rows, which is as many as a backend remembers.
