# With one member dead, a commit that no member can apply stops all sales

**State:** a limit

**Scripts:** none. Seeds 141 and 204 of [the independent check](../independent-check.md) showed it, with a commit that was made to fail on purpose.

**How it showed.** Two members of three failed at a commit while the third was dead. They were `stuck`, and sold nothing for 112 s, until an operator voided it. A member whose PostgreSQL is still starting is waited for too.
No data is lost. Outside a rehearsal it takes a second fault: a bug in Interlock or in an extension, or the same damage on every disk.

**Cause.** Commits are applied in order, and the group [voids one by itself](../../crates/replicator/src/voiding/README.md#the-rule) only when every member has said that it never applied it.

**Why no fix covers every case.** Take two runs. In one, member 3 dies just before the commit reaches it. In the other it gets the commit, applies it, shows it to a client, and dies before any word of that leaves it.
The others have the same log and the same messages in both, so they must act alike. To void the commit takes back, in the second run, what a client has seen. That breaks promises 4 and 7, and promise 1 if it was the commit's own client.
Nor can they go past it and decide later, since what follows may depend on it. The only way out is that no member shows any commit until a majority has applied it, which would be a second round for every sale.

**Tried and failed.** Both were run in `voiding/model.rs`.

- **A majority suffices if it includes the commit's origin.** Then its own client was never answered. But the third member has shown it to a reader, and a state transfer afterwards does not undo that. The model keeps this as `MajorityWithOriginSuffices`.
- **A member that has been silent for a while is logged as `Absent`.** If it was only cut off, it comes back, applies the commit and serves it before it reads the void.

**Mended for a member that died well before the commit,** as in seed 204. The second idea is safe if a running member that reads its own `Absent` applies nothing further until it has logged and read a new `Start`.
So a member that nobody has heard for two minutes is logged as absent. If it was alive, its replicator stops at that entry, and it restarts its PostgreSQL. The model has this as `Miss`, and finds a client that saw a
voided commit without the stop (`AppliesPastItsAbsence`). We had held back because of that restart. But a member that has been cut off for two minutes has no writer left, and only local readers are dropped.
The tests are `faults::voiding::a_member_that_has_long_been_dead_…` and `a_member_that_was_frozen_and_given_up_…`.

A member that was absent, and can apply the voided commit, does so before it reads the void. It serves nobody meanwhile, and then fetches the database.

**What is left is a limit:** a member that falls silent less than two minutes before the commit, or after it, as in seed 141. A shorter wait narrows that, and by the argument above none closes it.

**Test.** `faults::limits::sales_wait_after_a_commit_that_nobody_can_apply_while_a_member_is_dead`.

**A reviewer's verdict: the rest is a limit,** unless every sale pays a second round. The mend's safety rests on the log's order and on no clock: `Absent` makes every earlier commit unprovable, and the member stops before it reads a later one.
Only a member that was not yet logged as absent at the commit is beyond help. The two minutes are a choice. A donor that has stepped aside is not silent, so it is waited for until it has caught up.

## What to avoid

Have the alert `InterlockTakesNoWrites` call somebody who can run [`interlock void`](../../docs/troubleshooting.md#no-member-can-apply-a-commit).
