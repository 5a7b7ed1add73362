# Just after a member has died, a commit that no member can apply stops all sales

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

**Mended for a member that was gone a minute before the commit** (K39). The second attempt is safe if a running member applies nothing after its own `Absent` until it has logged and read a new `Start`. It reads that `Absent` before
any commit that can be voided without it, and all such voids lie before the new `Start`. The leader now logs it after 60 s without touch (`voiding/absence.rs`), and a replicator starts anew while it runs, so its clients stay connected.
A restart of PostgreSQL would have been simpler, but would have dropped them after every long cut.

**Cost.** A member that was cut off or frozen for over a minute fetches and certifies its whole backlog before it applies any, and then certifies it again. That was not measured. One that restarts, and can apply a commit that was voided
meanwhile, may have to fetch a database, as after an order. No format changes.

**What stays open.** A member that dies less than a minute before the commit, or restarts after it. A shorter wait would narrow that, at the cost above for each brief cut. By the two runs, nothing can close it.

**Tests.** `open::recovery::sales_go_on_after_a_commit_that_nobody_can_apply_while_a_member_is_dead`. For the mended part, `faults::voiding::a_commit_is_voided_without_a_member_that_has_long_been_dead` and
`a_member_that_was_long_cut_off_does_not_apply_what_was_voided_without_it`.

## What to avoid

Have the alert `InterlockTakesNoWrites` call somebody who can run [`interlock void`](../../docs/operations.md#no-member-can-apply-a-commit).
