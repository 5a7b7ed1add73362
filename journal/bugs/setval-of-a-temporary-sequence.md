# Resetting all sequences left the group stuck

**State:** mended

**Scripts:** `setval-of-a-temporary-sequence-stops-the-group.py`

**How it showed.** `setval` met another session's temporary sequence and was logged under a name that no other member has.

**Cause.** Every sequence but the session's own temporary ones counted as replicated.

**Fix.** `nextval` and `setval` give PostgreSQL's error for another session's.

**Test.** `data::sequences::the_temporary_sequence_of_another_session_is_out_of_reach`.

**Cost.** None.

**Independent attack.** Only the scripts were run again, on a later tree. They pass.
