# A function that resets a counter can starve beside a busy table

**State:** open

**Found by** an independent test of the fixes.

**How it shows.** With one snapshot, a function sets a sequence back to a value that is not written out. It gets `40001` whenever a table that its calling statement reads has changed, though the value owes nothing to that table.

**Cause.** It is the price of [refusing a stale maximum](old-maximum-sets-back-an-untied-sequence.md). `setval` cannot see where a variable's value has come from.

**Why it stays.** To let it pass would let `SELECT repair(max(n)) FROM ticket` sell numbers again. Safety wins.

**Test.** `open::schema::a_function_resets_a_counter_to_its_argument_for_a_statement_that_reads_a_busy_table`.
