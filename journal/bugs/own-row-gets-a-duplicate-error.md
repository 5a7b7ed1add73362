# The second upsert of one row in a transaction got `23505`

**State:** mended

**Scripts:** none. Seeds 112 and 114 of the recorder each showed it once, at `4504037`, as a false error.

**How it showed.** A transaction that had asked for REPEATABLE READ inserted a row, and another then committed the same key. The first one's next upsert of that row got `23505`, which
a program does not retry. So did a plain `UPDATE` that left the key alone, and under an exclusion constraint it got `23P01`. Nothing wrong was committed.

**Cause.** On PostgreSQL the second writer of a value waits. An applier does not, so its row lies beside the open transaction's. An update that needs new index entries checks every constraint again,
and met that row. At the default level a duplicate that the snapshot does not see was already `40001`, but at REPEATABLE READ each was reported.

**Fix.** When a transaction updates a version that it wrote itself, the check of each immediate constraint whose columns stay the same must agree with the snapshot, or the statement gets `40001`
(`rows/kept_values.rs`). It would have lost at its commit anyway. A value that a statement brings anew is a duplicate as before, also if the transaction had it earlier and gave it up.

**Test.** `transactions::caught_errors::a_value_that_an_own_row_keeps_is_never_a_duplicate`. It failed before.

**Cost.** At REPEATABLE READ, an update that needs new index entries looks at its old version once more, and compares the two if both are its own.

**Independent attack.** Kept, new and free values were compared with PostgreSQL under 17 kinds of constraint, partitions included. A kept value still got a false error in a partial index or one on an expression
if another of its columns changed, under a deferrable constraint, and under a hash index, where a true duplicate could also get `40001`. These are mended: a computed index's keys are compared, for which its functions run
twice more. See `a_kept_value_is_told_from_a_new_one_under_any_kind_of_constraint`, which failed before.
A constraint that is initially deferred still gives `23505` at the commit, as PostgreSQL does if the other insert comes first. A lossy GiST index can give `40001` for a near miss.
