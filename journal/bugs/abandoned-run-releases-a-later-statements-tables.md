# A run that was given up could release a later statement's tables

**State:** mended

**Found by** an independent test of lanes.

**How it showed.** It has not. This is a lead from reading.

**Cause.** A statement that is put aside for a page starts again later. If the gateway had gone on meanwhile, it did so with an outdated log, and the lane took the later statement's tables for unused.

**Fix.** A transaction knows its latest request, and an earlier one falls back.

**Test.** `transactions::lane_backend::a_run_that_starts_after_a_later_one_of_its_transaction_does_nothing`.

**Cost.** None.
