# A stuck member showed a voided sale

**State:** mended

**Scripts:** none. `restarted-member-shows-a-voided-sale.py` needs a void without a dead member, which was undone.

**Found by** an independent test of voids, which saw by reading that an order would do as well.

**How it showed.** Two commits failed while a member was down, and an operator voided the first. That member came back, applied the first, and was `stuck` at the second. Its `local` readers saw the voided commit.

**Cause.** A member finds that it holds a voided commit at the void's own position. It is not online before that, but it can be stuck, and is then read.

**Fix.** A member that fails at a commit reads ahead anyway. It now checks at once that it has left out the earlier victims of each void that it finds, and otherwise fetches a database. It counts as stuck only after that.
Also, a question for an outcome that was logged before an ordered void now gets `unknown`, where it got `aborted`.

**Options.** Every returning member could read its backlog twice, which would spare it the transfer. A stuck member could refuse readers after a restart, but its operator must be able to look.

**Test.** `faults::voiding::a_member_that_missed_an_order_and_is_stuck_…`, and `a_question_that_was_logged_before_an_order_…` in `apply/voids.rs`.

**Cost.** A query, if a commit fails before an earlier one's void.
