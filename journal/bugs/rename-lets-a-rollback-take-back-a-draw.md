# After a rename, a rollback made a sequence give the same value again

**State:** mended

**Scripts:** `core-sequence-repeats-after-a-schema-rename.py`

**Found by** an independent tester of the core.

**How it showed.** A transaction renamed any schema, drew from a sequence under a savepoint, rolled back to it and drew again. It got 1 twice, and committed both. After a whole rollback, another member got that value.

**Cause.** No lease can be taken under a name that only one transaction sees, so it draws from a copy of the sequence, which a rollback discards. After the renaming of one schema it did so for the sequences of all.

**Fix.** Only a sequence in the renamed schema is copied, or one that the transaction has locked, as by renaming it. The backend remembers how far it drew from such a copy. If a savepoint's rollback discards that, the next draw, schema change or commit
makes a new copy that goes on from there. If others have drawn meanwhile, the transaction gets `40001` (`sequences/private.rs`). So no transaction commits with a value that was given twice.

If the transaction that renamed the sequence itself, or its own schema, does not commit, its values are still drawn again. That is [an open bug](renamed-sequence-is-drawn-again.md).

**Test.** In `data::sequences`: `the_renaming_of_another_schema_does_not_let_a_rollback_take_back_a_draw`, `a_savepoint_does_not_take_back_what_was_drawn_from_a_renamed_sequence` and
`a_transaction_fails_if_what_its_savepoint_took_back_has_been_drawn_again`. All failed before.

**Cost.** That `40001`, if the rename itself was rolled back after a draw.

**An independent tester of the fix** ran 295 random transactions of draws, savepoints, renames, moves and other schema changes, 27 of them with locking on. They repeated no value beyond the listed difference. Two errors were new, and are mended:

- Restoring the copy after `ROLLBACK TO` needed the `UPDATE` right on the sequence (`42501`), and a transaction that was not read-only (`seq-savepoint-after-rename-needs-update-right.py`). It now needs neither, since the draw has been checked.
  The test is `what_a_savepoint_took_back_is_restored_without_the_right_to_set_the_sequence`, which failed before.
- A swap of two schemas with a draw or `setval` between the renames [got `40001` with no other client](schema-rename-loses-to-its-own-lease.md).

**Independent attack.** A second tester's 177 races of a schema's rename with another member included draws and renames that a savepoint took back, and repeated no committed number. The script for the missing `UPDATE` right and the read-only transaction passes.
