# `recover` took a frozen member for gone

**State:** mended

**Scripts:** none

**Found by** the author of [the mend for running members](recover-takes-a-running-member-for-gone.md), who left it so.

**How it showed.** The order left out a member that only had to be thawed, with any commits that it alone had.

**Cause.** A connection that was accepted and never answered counted as silence.

**Fix.** It fails the order, as an answer of no use does.

**Test.** `operations::needless_losses::a_recovery_is_refused_while_a_member_that_it_leaves_out_is_frozen`.

**Cost.** A proxy that holds connections for a dead machine, or a hung member that cannot be stopped, must be named in `peers.blocked`. The refusal says so.
