# A row that grew failed the `COMMIT` of a sale that referred to it

**State:** mended

**Scripts:** `growing-row-fails-the-commit-of-a-sale-that-refers-to-it.py`

**Found by** an independent test of row locks. `b3742c03` has it too.

**How it showed.** An update took an event's row past 2 kB, beside an open sale of a ticket for it. Neither waited, and the second to commit got `40001`.

**Cause.** The heap compressed the row's unique URL, which the update had left alone. The lock was chosen before that, and the claims after it, by comparing stored bytes. So the cut claimed a new key with no lock behind it.

**Fix.** Stored versions are compared by their expanded bytes in the columns that a constraint reads. That is not done if the heap held the row `FOR UPDATE`, since the applier will then do so too. The check of kept values at REPEATABLE READ had a copy of the comparison.

**Test.** `transactions::commits::a_row_that_grows_until_its_key_is_compressed_fails_no_reference_to_it`.

**Cost.** A constrained value is expanded if its stored form has changed and its length has not.
