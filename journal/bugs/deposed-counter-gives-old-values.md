# A deposed leader gave old sequence values

**State:** mended

**Scripts:** `deposed-leader-gives-a-cursor-old-sequence-values.py` (K107)

**Found by** a fault test, once, and then by an independent test of sequences.

**How it showed.** A client fetched `nextval` rows from a portal while its member, the leader, was cut off. Another member answered 512, and the next fetch gave 302.

**Cause.** The manager skipped its read index if a backend said that its message had passed a barrier. The backend only inferred that, and no barrier is passed for a portal's `Execute`.

**Fix.** The manager always takes the read index. `is_behind_barrier` is deleted.

**Rejected.** Correcting the inference: the next way to skip a barrier would bring the bug back.

**Cost.** A draw takes a second round trip, from the leader to a majority, which we did not measure. Draws of one moment share it. The note between members changes in format 8.

**Test.** `data::sequences_order::a_deposed_manager_gives_an_open_portal_no_value_that_it_had_left`.
