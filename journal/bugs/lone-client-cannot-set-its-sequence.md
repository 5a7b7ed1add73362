# The only client of a sequence got `40001` each time that it set it

**State:** mended

**Scripts:** none; found by attacking [this fix](range-reserved-by-a-maximum.md)

**How it showed.** A client without `synchronized` reads drew a few numbers, and reset or altered the sequence. From then on a `setval` or a `RESTART WITH` to a higher value failed,
however often it was sent, even in a group of one.

**Cause.** The member dates a draw by its next commit or barrier, and counted that commit itself as earlier than the draw. So the client's own change passed for another member's lease.
A schema change dated nothing at all.

**Fix.** Each verdict dates what went before it by the position just before its own, a job's too (`Shared::answer`).

**Test.** `data::sequences::a_sequence_is_set_again_by_the_only_client_that_uses_it`, which failed before.

**Cost.** A change of the sequence between `nextval` and `setval` now [ends the check](range-reserved-through-two-connections.md) for such a client too, as it did for a synchronized one.

**Independent attack.** Nothing found. By reading: the time is taken before a command or job is proposed, and a command that brings a verdict has a position of its own, so the one before it covers all that was
acknowledged by then. Draws, restarts and `setval` by one client, and then through each of three members in turn, gave the right numbers and no error.
