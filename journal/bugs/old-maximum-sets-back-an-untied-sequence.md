# An old maximum sets back a sequence that nothing ties to its table

**State:** a limit

**Found by** reading [the fix of K18](optimistic-setval-sells-numbers-again.md). `de37ec2` has it too, and so has PostgreSQL at REPEATABLE READ.

**How it shows.** No table owns the sequence or has it in a default. Sellers draw in transactions that write nothing, and insert in others. A transaction with one snapshot sets it to a maximum that misses a sale, whose number is sold again.

**Cause.** Neither the catalogs nor the log show that the sequence belongs to that table.

**Mended in part.** A `setval` that goes back gets `40001` if its own statement reads a table that has changed since the snapshot, or the client's statement that called its function does. A second reader saw that the argument below misses this case.
The test is `data::sequences_set::a_statement_sets_no_sequence_back_to_the_maximum_of_a_table_that_it_reads_stale`. What is left is a value from an earlier statement, or from a function's own query.

**Weighed, and not built.** Failing whenever a table that was read has changed would starve every job that resets a counter of its own beside sales. Logging each lone draw would miss one from before the snapshot.

**Why no exact fix is possible.** Take two transactions that each read a table, miss a sale in it, and then set a sequence back to a constant. One client worked that constant out from the table, and the other resets a daily counter.
The server sees the same messages from both. It must fail both or neither, and PostgreSQL fails neither at REPEATABLE READ, which is what both were promised.
A search of the new rows for the numbers given up would be a guess: it misses `'T-5'`, and takes a quantity for a number. That reader found the argument sound for a constant: failing both would be safe, and cost only progress.

**Test.** `open::schema::an_old_maximum_sets_back_a_sequence_that_nothing_ties_to_its_table`.
