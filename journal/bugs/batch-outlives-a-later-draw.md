# A function drew an id below one that it had read

**State:** mended

**Scripts:** `function-draws-a-lower-number-than-one-it-has-seen.py` (K171)

**Found by** an independent test of sequences.

**How it showed.** A function that drew several values read a rival's newer row, and then gave its own a lower id. An account's last ledger row by id had an old balance.

**Cause.** A statement's batch of values ended at a request for a lock. A new snapshot, or a skipped lock, shows later commits too.

**Fix.** The batch also ends if a commit has become visible by the time that a query begins or ends (`sequences/batches.rs`). No query at READ COMMITTED skips its locks any more.

**Rejected.** Ending every batch at every commit. A plain `COPY` learns nothing of those, and would pay a request for each row.

**Cost.** On a busy member, a loop or a trigger that runs queries between its draws pays up to a request for each value, and so do a convoy's riders.

**Test.** `data::sequences_order::a_function_draws_no_value_below_one_that_it_has_read`.
