# A stale save brought back a row under an `interval` key

**State:** mended

**Scripts:** `stale-save-brings-back-a-row-deleted-under-an-interval-key.py`

**Found by** an independent test of row locks. `b3742c03` has it too.

**How it showed.** A clerk with one snapshot read a booking, another deleted it, and the clerk's upsert committed.

**Cause.** Under a primary key whose comparison we do not know, a delete only leaves a trace for inserts to ask about. Only the default mode asked.

**Fix.** REPEATABLE READ asks at the statement, and an optimistic transaction at its cut. Its own member's certifier is enough, since the heap refuses the key until the delete is applied there.

**Test.** `transactions::first_writer::no_stale_save_brings_back_a_row_whose_key_has_an_unknown_comparison`.

**Cost.** Such an insert also loses to the delete of a key that differs only in the column whose comparison is unknown.
