# A commit that crashed PostgreSQL on every member stopped sales until an operator voided it

**State:** mended

**Scripts:** none. The one real crash that we found is mended, so it shows only with `interlock.rehearse_crash_on`.

**How it showed.** Each member crashed at the commit three times, and was then `stuck`.

**Cause.** A restarted PostgreSQL cannot know whether its earlier life applied the commit and told a client of it. So after any restart the group voided no earlier commit by itself.

**Fix.** The member's process outlives its PostgreSQL. Before each commit an applier notes the position in that process's memory (`voiding/lives.rs`). After a crash the member logs `Resume` with the highest such position, in place of `Start`,
and any later commit can still be voided on the word of all members. [The argument](../../crates/replicator/src/voiding/README.md#the-rule).

**Tests.** `faults::voiding::sales_go_on_without_an_operator_after_a_commit_that_crashes_postgres`, and `a_commit_that_crashes_postgres_only_after_it_was_acknowledged_waits_for_an_order` for the other side.
The model finds no lost commit with two faults, nor in one run with three (24 million states), and finds one without any of the three conditions for resuming.
`a_commit_that_crashes_postgres_is_found_and_can_be_voided_by_order` asserted the bug. It now has one member stopped during the commit, and asserts the same.

**Cost.** One write to memory, by a system call, for each batch. The log has a new command, which an older build cannot read. A commit that nobody has seen is now voided without an operator also if it only happened
to be alone under way in three crashes on every member, as when it runs them all out of memory.

**What remains.** As for any commit that cannot be applied, it takes an operator if a member is missing or its process has restarted. So it does if the crash comes in the commit itself, after all rows are written.

**Independent attack.** No commit that a client had seen was voided. A second crashing commit [still took an operator](second-crashing-commit-needs-an-operator.md), which is mended.

- Groups of one and three, with a slow WAL writer, went through 90 rounds under load. All postmasters were killed over and over, or a table in use began to crash its appliers, also at the replay of acknowledged commits. 23 commits were voided, and every row that was acknowledged or read was there at the end.
- Three runs of the recorder with poison, which crashed in one and failed in two, among 100 kills, old disks and wipes, found no wrong void and no lost commit.
- A directory from before, with a void in its log, was read rightly. The older build does not refuse a log with a `Resume` at its start: it says "could not read the log" again and again, and serves nobody.
- The changed test did assert the bug, and all its assertions stand. With the applier's note turned off, the test of the acknowledged commit failed five times of five. The tests passed 22 times each, ten of them with 25 tests on two busy cores.
