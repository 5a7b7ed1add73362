# With locking on, `setval` failed behind an open `ALTER SEQUENCE`

**State:** mended

**Scripts:** none. It was a known defect.

**How it showed.** It got `40001` where PostgreSQL waits, if the change was open on another member.

**Cause.** Only `nextval` [had learned to wait](alter-sequence-fails-its-own-members-writers.md).

**Fix.** Both go through the same loop. As for `nextval`, a transaction that has used the sequence before still gets `40001`.

**Test.** `transactions::as_postgresql::setval_waits_for_an_open_change_of_its_sequence`.

**Cost.** With locking on, a transaction's first `setval` of a sequence asks its member whether that is being altered.

**Independent attack.** From another member, `setval` waited for a change that committed or rolled back, obeyed a new `MAXVALUE`, and served `statement_timeout`. Against an open `DROP SEQUENCE` it did not wait, and the drop got `40001`.
That is mended too: a sequence was fenced after the statement, when a dropped one has no name, so its owner's `DROP SEQUENCE` now locks and fences it first.
The test is `setval_and_nextval_wait_for_an_open_drop_of_their_sequence`.
