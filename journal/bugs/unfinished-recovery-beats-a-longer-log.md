# After a recovery that never finished, the next went on from a shorter log

**State:** mended

**Scripts:** `unfinished-recovery-beats-the-longest-log.py`

**Found by** an independent test of the operator's tools.

**How it showed.** A recovery of 1 and 2 waited for a transfer. The operator stopped it, and named 3 as well. All three went online without the 20 confirmed sales that 3 held.

**Cause.** Raft compares the last terms first. The first recovery's leader had logged an empty entry, 2³² terms ahead.

**Fix.** In a forced recovery, logs are compared first without the uncommitted entries that lie past such a gap (`consensus/src/node/recovery.rs`).

**Options.** To refuse the second order would have lost the sales too. To compare only the commit indexes would lose the last sale, whose commit no disk may know. Outside a recovery the rule would be wrong, since a majority may hold a commit past a gap without knowing it.

**Test.** `a_recovery_that_committed_nothing_does_not_outweigh_a_longer_log`, in the simulation.

**Cost.** A request for votes has one more field.

**What was left** (K211): once the first recovery had committed an entry, its history won. Now [its first entry is its membership](failed-take-over-strikes-later.md), so it either has committed nothing and counts for nothing, or has been carried out.
In the latter case the operator has accepted the loss of the members that it left out, and the survivors may have sold since. That is [a limit](order-gives-up-commits.md). This is by reading: no script shows K211.
