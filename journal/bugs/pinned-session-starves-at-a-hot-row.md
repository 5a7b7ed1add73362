# A session that keeps its backend starved at a hot row

**State:** mended

**Found by** an independent test of convoys.

**How it showed.** Beside 24 whole sales of one row, a session with a temporary table, an advisory lock or a `LISTEN` won one try in twenty. An optimistic one won half, and cost the others up to three fifths of their rate.

**Cause.** Turns and places were taken where a transaction queues for a backend, and such a session never does. It is not run again either, so its client saw each loss.

**Fix.** Its transactions stop at that point too, take their turns and their precedence, and go on with the backend that they have. They still ride in no convoy.

**Afterwards** it lost none of 1,082 tries in the same story. Beside holders and riders that fail it lost 2 to 4%. These figures are of a busy machine.

**Test.** `transactions::locking_convoys::a_session_that_keeps_its_backend_takes_turns_with_convoys`.

**Cost.** One more pass of the client's loop for each transaction of such a session. It may now wait for a turn, or be refused one with `53000`, like any other.
