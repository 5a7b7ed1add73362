# `can-stop` said yes, and all sales stopped

**State:** mended

**Scripts:** none

**Found by** an independent tester of the operator's tools.

**How it showed.** The link between two sites was down, and all members reached each other through a fifth. `can-stop` let that one go.

**Cause.** It counted the members that were online, and not the links between them.

**Fix.** One of those that remain must also reach a majority directly (`margin.rs`).

**Test.** `faults::restarts::a_member_cannot_stop_while_the_others_reach_each_other_only_through_it`.

**Cost.** It says no where the others might have got by with a relay. A link counts as down only once the status says so, after some seconds.

**Elsewhere.** `member remove` had [the same mistake](removal-leaves-too-few-databases.md).

**Independent attack.** The finder's script passes, and so do rolling restarts. Relayed links were not tried.
