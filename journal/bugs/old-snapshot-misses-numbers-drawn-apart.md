# A maximum from an old snapshot sets a sequence back below numbers that were drawn in transactions of their own

**State:** mended

**Scripts:** `xseq-old-snapshot-still-sets-a-sequence-back.py`, case "nextval apart"

**Found by** an independent tester of the fix of [repair-from-an-old-snapshot](repair-from-an-old-snapshot.md). It is older than that fix.

**How it shows.** With locking off, a seller commits `SELECT nextval(...)`, and inserts the number in another transaction. A transaction whose snapshot misses that sale reads the maximum, and passes it to `setval` through a variable or its client, or to `RESTART`.
The number is sold again. A block is not needed: a lone `DO` on a member 5 ms away did it 12 times in 3,330 operations.

**Cause.** Such a `setval` fails only if a table that it used was written and somebody has drawn. A transaction that only draws is not in the log, so nobody seems to have.

**Mended in part.** If the table that was read and written owns the sequence, as with `serial` and identity columns, that alone now gives `40001` (`sequences/ranges.rs`). It costs one more entry in the log.
The finder's script passes, and so does `data::sequences_set::a_tables_own_sequence_is_not_set_back_below_numbers_that_were_drawn_apart`, which failed before.

**Still open** for a sequence that no such table owns. Two mends were weighed, and neither was built. Failing on the written table alone would stop every job that resets a counter of its own beside sales.
An entry in the log for each lone `nextval` would still miss a number that is drawn before the snapshot and inserted after it.

**Also open,** as a second tester found: a transaction that has already altered the sequence is not checked at all, however the numbers were drawn. `START n RESTART` in one statement was missed too, and is mended. No fix of the rest was tried.

**Fix.** By default each statement has a snapshot of its own, so the maximum has the sale. At REPEATABLE READ, which `interlock.optimistic` is, PostgreSQL sets the sequence back too, and so do we: [the guards are gone](../sequences.md#one-counter). The tests are now `data::sequences_set::a_maximum_does_not_set_a_sequence_back_…`.
