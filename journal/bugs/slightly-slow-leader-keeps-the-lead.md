# A slightly slow leader keeps the lead

**State:** mended

**Scripts:** `under-load/slightly-slow-leader-slows-every-statement.py`

**Found by:** an independent test of the default mode under load, at `a630f14d`.

**How it showed.** With 7 ms added to the leader's link each way, nine clients of healthy members fell from 1,139 sales a second to 56.

**Cause.** A leader handed over only past 20 ms, which suited one round trip for each commit. A sale in the default mode makes about seven.

**Fix.** Followers also complain of a leader that is over 2 ms late, and four times their own reach, in over two answers of three for 8 s or more. [The surge](../surge.md) has the options and the figures.

**Test.** `flow::slow_leader::tests::a_leader_that_is_only_slightly_late_must_be_so_steadily`, and two beside it against flapping.

**Cost.** A leader that is slow only because it leads causes one needless change in five minutes. No format or protocol changes.
