# After `recover`, ticket numbers repeated, and a subscriber skipped new sales

**State:** mended

**Scripts:** `recover-gives-ticket-numbers-out-again.py`, `recover-makes-a-subscriber-skip-new-sales.py` (K212).

**Found by** a review, and shown by an independent test of what Interlock assumes.

**How it showed.** A member that had been cut off was the only survivor. It gave out 50 confirmed numbers again, and a subscriber never got 199 of 400 later sales.

**Cause.** Only a take-over's membership carried the mark that [moves sequences on and fails the slots](take-over-repeats-values-and-positions.md).

**Fix.** One function makes the membership of every forced recovery, with that mark. `recover` has `--skip-values` too, for the reasons that a take-over has it.

**Test.** `operations::lost_sites::recover_skips_values_of_sequences_and_refuses_the_old_consumers_as_a_take_over_does`, which gives the order on a member that is not elected.

**Cost.** Every `recover` leaves a gap in each sequence and costs every consumer a new copy, even if nothing was lost. An order with another number than the default is told in a take-over's message, so it does not end the order of a dead member, and 0.2.0 cannot read its file. A survivor of 0.2.0 that was elected [skipped nothing at first](recover-skips-nothing-under-an-older-leader.md).

**Not changed.** `vouch` and `accept-copy` give up commits only if the operator's word was wrong, and skip nothing.
