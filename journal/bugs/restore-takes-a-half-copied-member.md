# A restore took a copy of a member that was not whole

**State:** mended

**Scripts:** `restore-takes-a-half-copied-member.py`

**Found by** an independent test of the operator's tools.

**How it showed.** A table's file was cut short in the copy. The new group had 2,960 of 10,000 sales, and `init` said nothing.

**Cause.** `init` verified only a backup that had its manifest, and never looked at a member's seal.

**Fix.** A member's database must match its seal, and a group's backup must have its manifest.

**Test.** `operations::import_settings::a_copy_that_may_not_be_whole_is_restored_only_on_the_operators_word`.

**Cost.** A whole copy that has lost its files' times is refused too, as by `run`. It takes a file `accept-copy`, which the refusal names.
