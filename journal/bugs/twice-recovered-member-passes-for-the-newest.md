# A restore took the history of an old member that had been recovered twice

**State:** mended

**Found by** an independent test of [an earlier fix](restore-takes-an-abandoned-history.md).

**How it showed.** One part of a group went on after a recovery. Another was recovered twice to save its commits, and archived last. A restore took the second, and lacked the first's confirmed sales.

**Cause.** A timeline counted as the successor of any whose term was a whole skip lower. Terms tell how often a history has skipped, and not from where. Only the two newest were compared.

**Fix.** A stanza's annotation also names the timelines that led to its own: those that its member has read through since its start, and those that the stanza named before. A restore is refused unless the annotations, taken together, lead from every other timeline to the newest (`archive/histories.rs`). The group's first timeline needs no proof.

**Test.** `operations::archive_ends::a_member_that_was_recovered_twice_passes_for_the_newest_only_among_its_own_ancestors`, and the unit tests of `archive/histories.rs`.

**Cost.** A restore needs `--stanza` while the archive holds an abandoned branch, or after a second recovery that no archiving member has gone through.

**Rejected.** To keep all ancestors in the checkpoint. That needs a new format, and would know nothing of recoveries before the upgrade.

**Not covered.** If the rescued member archives last, and the real group has never left the timeline from which it branched, the archive looks just as after a real recovery.
