# A true error got the code `40001`, and kept its message

**State:** mended

**Scripts:** none

**Found by** the fuzzer. It came of [a fix of ours](rival-migration-fails-with-another-error.md).

**How it showed.** `tools::fuzz::a_group_survives_six_thousand_random_statements` failed in more than half of its runs on a busy machine, as with `40001 partition "t197" would overlap partition "t542"`. PostgreSQL says `42P17`.
No rival had a part in that overlap. A trigger had added a row to an audit table without a key, as other sessions did, and a schema change of other objects had committed.

**Cause.** That fix took any insert for one at which PostgreSQL has a rival wait, even one into a table without a key, or into the TOAST table of an updated row. It changed the code of a program's own `RAISE` too, and of a lock timeout,
which also hid that timeout from `schema/interrupted.rs`.
And it changed only the code. So the code said to try again, and the message named no conflict, or said "cannot".

**Fix.** Only an insert into a table with a unique or exclusion constraint counts, and a `RAISE`, a lock timeout and an object in use keep their codes (`transaction/overtaken.rs`). Where the error does become `40001`, it has the message of a lost race
with a schema change, and its own message and detail are the detail. The fuzzer is as it was.

Every other `40001` that we raise or pass on was read for the same fault. One keeps a foreign message on purpose: [an internal error of PostgreSQL's](lost-race-gets-an-internal-error.md), whose text the fuzzer judges as it would under `XX000`.

**Test.** In `ddl::schema_races`: `an_error_stays_as_it_is_if_postgresql_would_have_had_no_rival_wait`, `a_programs_own_error_stays_as_it_is_beside_a_migration`,
`an_error_about_a_lock_or_a_use_stays_as_it_is_beside_a_migration` and `a_conflict_that_stands_for_another_error_says_both`. All failed before.

**Cost.** Two look-ups in memory for each inserted row. A true error about the schema still comes only at the retry, if the transaction has inserted into a busy table with a key beside a schema change.

**Not done.** It would be exact to ask whether a rival has inserted the very same key. That takes a search of the index, which cannot be made while an error is being reported.
