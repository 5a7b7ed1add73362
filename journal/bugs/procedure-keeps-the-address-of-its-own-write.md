# After its `COMMIT`, a procedure skips the rows whose `ctid` it was given

**State:** mended

**Scripts:** `procedure-silently-skips-rows-that-it-finds-by-ctid.py` (K174), `procedure-deletes-another-clients-booking-by-ctid.py`

**Found by** an independent review of the design.

**How it showed.** A worker claimed each payment, committed, and marked it as paid by its address. All stayed unpaid. Once such an address had gone to another's booking.

**Cause.** The version that a transaction writes is rolled back, and an applier stores the row elsewhere. A procedure kept all its addresses through a commit.

**Fix.** At the commit it forgets those of its own versions, so their use gets `0A000`. To forget all would be shorter, but would refuse the usual loop over existing rows, which is right.

**Test.** `data::local_ids::a_procedure_is_refused_the_address_of_a_row_that_it_wrote_before_its_commit`, which failed on `b3742c03`.

**Cost.** That worker must use the primary key. A procedure's commit looks at each row whose address it has been given since the last.
