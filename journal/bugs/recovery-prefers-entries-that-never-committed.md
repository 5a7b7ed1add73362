# A forced recovery preferred entries that had never committed to a sale

**State:** mended

**Scripts:** none

**Found by** two readings of the last mend of `recover`. The simulation then showed both losses.

**How it showed.** A sale was acknowledged just after a `vouch`, and the majority died before a follower knew that. A recovery with that follower took the other survivor's log instead: one with a longer tail from before, or with the entries of a later leader that had never committed. By reading, three survivors could also outvote each other in a circle.

**Cause.** Survivors discounted all entries past a gap that they did not know to be committed, though those might be. And the comparison depended on both logs, so it was no order.

**Fix.** A leader logs no proposal until it has committed. So a log itself shows which leaders got that far. Survivors discount only the entries that a leader logs before then, which hold no sale, and each log has one rank.

**Options.** Holding proposals back only after a gap would have left the second loss.

**Test.** In the simulation, the two of `a_recovery_prefers_a_commit_…`. The circle has none. The story of a deposed leader now lets messages under way die, since one had come to hide its planted bug in two seeds of 40.

**Cost.** The first commit after each change of leader takes about one more round. Logs of format 8 lack the property in their last entries, so recover before an upgrade and not across one.
