# A row was refused only at its `COMMIT`, which knex confirmed

**State:** mended

**Scripts:** `index-right-fails-a-commit-that-is-confirmed.py`

**Found by** an independent test of the clients. `b3742c03` has it too.

**How it showed.** A role that may not call an index's function updated another column. The statement succeeded, and the `COMMIT` got `42501`.
So it went with `54000` for a compressed value in a `STORAGE PLAIN` column, and with `0A000` for a `regclass` that names a temporary table or nothing.

**Cause.** Rows are encoded, and their index entries computed, only at the hand-off.

**Fix.** In a block, a row that its encoding may refuse is encoded at its statement too (`capture/rows/encode/rehearsal.rs`).

**Options.** A cut after each statement would send every version of a row, and lock the names in it until the commit.

**Cost.** Such rows are encoded twice: those under an index or a partition key with a user's function, or an index with a limit on its values, and those with a composite, a `reg*` value or a compressed one. That was not measured.
A row is now refused even if its transaction would have deleted it again.

**Left.** These still come at the `COMMIT`: some [keys that depend on the role](key-depends-on-the-role.md), and [a temporary object that uses a new one](temporary-object-fails-its-migration.md).
We also listed a value whose object the same transaction drops later. That was a wrong guess: the cut before the `DROP` has sent it by name, and it commits. A test now shows that for five kinds of object.

**Test.** `data::early_refusals`.
