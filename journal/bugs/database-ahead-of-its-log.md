# After a forced recovery, new sales were acknowledged and not stored

**State:** mended

**Scripts:** `forced-recovery-drops-new-commits.py`, `recovered-member-acknowledges-sales-and-drops-them.py`

**How it showed.** A survivor whose log was damaged, or shorter than a database that it had just received, went online and dropped as many commits as its log lacked.

**Cause.** The database stored only a position. New commits at positions that it had passed were taken for a replay.

**Fix.** The ledger chains a digest through its commits, and each batch stores it in `interlock.applied`. The replicator compares the two when it
passes the stored position, and fails if its own start is logged at or before that position. The checkpoint likewise
names the term of its last entry, which the log must hold. Otherwise the member fetches a database, and never tries that one again.

**Test.** `faults::forks`: `a_survivor_whose_database_is_ahead_of_its_log_does_not_serve`, and `a_database_from_another_history_…`, where the log is the longer, and `a_checkpoint_from_another_history_…`.

**Cost.** A hash for each commit. The data directory is now of format 5 and the checkpoint of version 3; older ones are refused. `init --from` takes older
backups. A sole survivor in this state stays down until an operator founds a group on its database.

**Tried and failed.** Comparing positions alone misses a log that has since grown past the database.

**Independent attack.** Taking out the digest, the check of the replicator's own start, or that of a checkpoint past the log each fails a test at its main point. Taking out the
comparison of the checkpoint's term does not, since another check catches that test's case too. The checkpoint that a halted donor rebuilds was only read: it carries the digest and the term.
