# With locking on, a writer that began after an `ALTER SEQUENCE` got `40001` where it should have waited

**State:** mended

**Scripts:** none. A recorded history with locking on and no faults showed it.

**How it showed.** Two commits got `A schema change or a batch update of table "mark_serial_seq" is under way`. One had first drawn after another member's
`ALTER SEQUENCE` had returned. The other drew while it ran.

**Cause.** `nextval` waited for an open change only if it needed a lease. With a value in hand it went on, and the claim that
[each draw now carries](renumbering-repeats-a-number.md) then lost. The error also called the sequence a table, and so hid the cause.

**Fix.** With locking on, a transaction's first `nextval` of a sequence asks its member whether the sequence is fenced, and then waits for the change.
The claim stays as it is. So a transaction that drew before its member knew of the change still gets `40001`, which is the listed cause for a schema
change, and so does a convoy's attempt, which is run again. That error now names the sequence as one.

**Test.** `transactions::as_postgresql::a_writer_with_leased_values_waits_for_an_open_change_of_its_sequence` and
`a_writer_that_drew_before_a_change_of_its_sequence_is_told_so`.

**Cost.** With locking on, one exchange with the own member for each sequence that a transaction draws from. Nothing on disk or between members changes.

**Independent attack.** The waiting writer held a row and an advisory lock, and the altering transaction then asked for them. `UPDATE`, `FOR UPDATE` and the advisory lock got `40P01` at once, and the
writer committed. After `LOCK` or `ALTER TABLE`, the writer got `40001`. Nothing hung, one of the two committed each time, and the members stayed identical.

The new wording is true. It is chosen by the number of the claim that lost, and only a lock on that sequence claims the drawers' key against it. It has a price, though. The recorded histories' checker
excuses a `40001` beside a schema change unless it names a table, so it would now excuse this very bug. Its passing is no evidence for the fix; the first test above is.
