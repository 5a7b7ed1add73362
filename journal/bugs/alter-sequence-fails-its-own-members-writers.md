# `ALTER SEQUENCE` gave `40001` to writers on its own member

**State:** mended

**Scripts:** `alter-sequence-fails-writers-on-its-own-member.py`

**How it showed.** Writers that had waited for it were rolled back, or could not reserve values.

**Cause.** At the hand-off, a schema change passes its locks to the worker that will commit it. Those on sequences were left out, so the waiters got in between.

**Fix.** They are passed too.

**Test.** `transactions::as_postgresql::a_writer_that_has_waited_for_a_change_of_its_sequence_commits`.

**Cost.** None.
