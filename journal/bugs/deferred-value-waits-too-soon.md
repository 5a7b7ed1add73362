# A deferred value was waited for at once, and a `tsvector` key waited for every delete

**State:** mended

**Scripts:** none. [Random schedules](../random-schedules.md) found it.

**How it showed.** With locking on. A value of a `DEFERRABLE` unique constraint was waited for when it was written, and not when its check was due. Under a comparison that we do not know,
a new value waited for every transaction that had deleted a row of the table, so two that each deleted and then inserted deadlocked.

**Cause.** Values were locked before the heap was called, and those that we cannot tell apart shared one lock with the deletes.

**Fix.** In a table with a primary key, a deferrable value that another has locked is written without its lock, and the B-tree reports a possible rival. PostgreSQL then checks again when the constraint is due, and the value is waited for and
claimed just before that. Deletes under an unknown comparison share a lock of their own, for which a new value waits only if a search of the index finds it taken. Both are in `locks/values.rs`.

**Test.** `transactions::as_postgresql::a_deferred_value_is_waited_for_when_its_check_is_due` and `a_new_value_under_an_unknown_comparison_waits_for_a_delete_only_if_it_is_taken`.

**Cost.** One more round trip for a row with a new deferrable value, and one more search of the index under an unknown comparison. [Other needless waits](unique-values-wait-needlessly.md) remain.

**Independent attack.** Savepoints, `SET CONSTRAINTS`, procedures, a schema change in between, and [random schedules](../random-schedules.md) let no duplicate in. But a transaction got a needless `40001` if it deleted its
rival's row and then updated its own: the new version was not checked again, so nothing claimed the value from after the rival's commit. Every version with a value that was put off is now checked again. The test is
`a_deferred_value_commits_after_its_rival_is_deleted_and_its_row_updated`. The open test for `tsvector` was rightly changed to the case that remains, and its old case is in an ordinary test.
