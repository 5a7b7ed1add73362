# An applier that hung was never ended

**State:** mended

**Scripts:** none.

**How it showed.** The applier of a group of one was frozen, while the rest of PostgreSQL answered. Nothing committed, and the member did nothing but report the stall. We know of no SQL that makes an applier hang.

**Cause.** Only an error or a crash counted as a failure to apply.

**Fix.** While commits or a job wait and nothing is applied, the member looks at the replicator's backends, and at those in their way, once a second (`member/src/postgres/hangs.rs`). One that is stopped, or asleep without a wait event, and
uses no processor time for 15 looks in a row, makes it restart PostgreSQL. A process that is starved, waits for the disk or waits for a lock never counts. The restart is not counted as a crash, so it never leads to a void,
and a second one at the same commit takes twice as long, so a commit that only looks hung gets through in the end.

**Tests.** `a_member_ends_an_applier_that_hangs` and `a_member_whose_appliers_all_hang_catches_up_by_itself` in `faults::supervision`, and those of `hangs.rs`.
Other tests stop appliers to order events, so the harness gives their groups an hour.

**Cost.** A new setting, `replication.hang_max_ms`. The restart drops that member's clients.

**What remains.** An applier that *computes* without end cannot be told from a long commit, and a restart would not cure a hung disk. Such a member steps aside, and the status names the process.
A member that is `stuck` does not try its commit again until it is restarted, as its report promises.

**Independent attack.** With the limit at one second, no member restarted while one replayed sleeping functions, half a million rows and an index behind a queue of sales. Nor did one for clients that stood in an applier's way
under the replicator's application name, caught their cancels, or left their results unread. With their own setting taken out, the three tests fail on the build before the fix, and pass with the default of 15 s.
