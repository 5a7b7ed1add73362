# An applier that hangs is never ended

**State:** open

**Scripts:** none. `crates/replicator/src/voiding/README.md` has it among its limits.

**How it showed.** The applier of a group of one was frozen, while the rest of PostgreSQL answered. Nothing committed, and the member did nothing but report the stall. We know of no SQL that makes an applier hang.

**Cause.** Only an error or a crash counts as a failure to apply. For a like reason, a member that is `stuck` does not try its commit again until it is restarted: its report promises that it will not.

**Why it is not mended.** No code was tried. A member cannot tell a hang from a long job or a slow disk, and three endings of one commit report it as a crash, for which the operator is advised to void it.
A limit that is too short would turn a slow commit into a lost one.

**Test.** `open::hangs::a_member_ends_an_applier_that_hangs`, which is expected to fail.

## What to avoid

Do not leave the alert on `interlock_stall_seconds` unwatched. If the status says `long_commit` and that process does no work, restart the member. Restart a member that is `stuck` once you have removed the cause.
