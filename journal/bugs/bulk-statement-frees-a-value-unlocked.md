# An insert is refused a seat that a bulk statement is freeing

**State:** mended

**Scripts:** `insert-is-refused-a-seat-that-a-bulk-statement-is-freeing.py`

**Found by** an independent test of locks and barriers. `b3742c03` has it too.

**How it showed.** While 9,000 bookings were being deleted, an insert of the seat of the 8,900th got `23505`. PostgreSQL waits, and succeeds.

**Cause.** A bulk statement dropped each lock that had no claim. Beside a primary key, a value that is given up has none.

**Fix.** It owes those locks too.

**Test.** `transactions::bulk::an_insert_waits_for_a_value_that_a_bulk_statement_gives_up`.

**Cost.** One more lock for each unique value of each row, taken in batches.

**Independent attack.** The first version still dropped the locks of values that an update kept. A later delete then deadlocked with an insert. The test is `an_insert_waits_for_a_value_that_a_bulk_statement_keeps_for_now`.
