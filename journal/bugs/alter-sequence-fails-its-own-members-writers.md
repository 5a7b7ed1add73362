# `ALTER SEQUENCE` gave `40001` to writers on its own member

**State:** mended

**Scripts:** `alter-sequence-fails-writers-on-its-own-member.py`

**How it showed.** Writers that had waited for it were rolled back, or could not reserve values.

**Cause.** At the hand-off, a schema change passes its locks to the worker that will commit it. Those on sequences were left out, so the waiters got in between.

**Fix.** They are passed too. And with locking on, a `nextval` on another member that needs a lease now waits for the change, unless its transaction has drawn before.
That is carried over from [the work that was set aside](../set-aside-work.md).

**Test.** `transactions::as_postgresql::a_writer_that_has_waited_for_a_change_of_its_sequence_commits` and `nextval_waits_for_an_open_change_of_its_sequence`.

**Cost.** None.

**Independent attack.** With locking on, six writers on three members made 2,137 sales beside 12 changes of their sequence. Nobody got an error, and no number repeated.
