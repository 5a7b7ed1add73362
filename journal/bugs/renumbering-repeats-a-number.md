# Closing a gap under ALTER SEQUENCE issued a number twice

**State:** mended

**Scripts:** `renumbering-under-a-sequence-lock-repeats-a-number.py`

**How it showed.** `ALTER SEQUENCE`, then `setval(max(number))`, missed a ticket that had been acknowledged.

**Cause.** A draw claimed nothing of its sequence, and a sequence's lock neither fenced anybody nor moved the snapshot.

**Fix.** A transaction that has drawn shares a key of the sequence. A strong lock on the sequence treats that key as a table lock treats its readers': the first use of rows
fences it, waits for earlier commits and moves the snapshot.

**Test.** `data::sequences::whoever_has_altered_a_sequence_sees_every_number_that_is_sold`.

**Cost.** One more claim in each write set that has drawn. `ALTER SEQUENCE` gives `40001` to such writers in flight.

**Independent attack.** Only the scripts were run again, on a later tree. They pass.
