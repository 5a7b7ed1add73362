# With one member dead, a commit that no member can apply stops all sales

**State:** open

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

**What is left to try.** The second is safe in the model if a running member that reads its own `Absent` applies nothing further until it has logged and read a new `Start`. That would cover a member that died well before the commit, as in seed 204,
but not one that died just before, as in seed 141.

**`b82d9ed4` built that, and we took it out again.** The leader logged `Absent` after 60 s, and a running replicator started anew. Its two tests passed, but the model was not extended, and an independent test found three regressions:

- A member that had been dead applied a voided sale, failed at a second commit, and showed that sale to `local` readers while it was `stuck`. It should read ahead after any `Departed` of its own, or serve nobody before its `Start`.
  By reading, the same can happen today after an order or a refill.
- The end of a long cut made a commit need an operator, though all members ran. The member should log a `Resume` from its `Absent`, and not a plain `Start`.
- After a long cut a member applied nothing until it held its whole backlog. With little room for its log it discarded a sound database, or stayed down.

A wrong answer is worse than this outage. Those mends, with the model, are left to try.

**Test.** `open::recovery::sales_go_on_after_a_commit_that_nobody_can_apply_while_a_member_is_dead`.

## What to avoid

Do not run for long with a member down: bring it back, or remove it. Have the alert `InterlockTakesNoWrites` call somebody who can run [`interlock void`](../../docs/troubleshooting.md#no-member-can-apply-a-commit).
