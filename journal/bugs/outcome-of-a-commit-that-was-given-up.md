# `interlock.outcome()` says `aborted` of an acknowledged commit that an operator gave up

**State:** mended

**Scripts:** none.

**How it showed.** After a `vouch` for an old disk, or a `void`, a commit that was acknowledged is called `aborted`.

**Mended.** A `vouch` on a member that knows it has lost data now starts a new timeline, so the answer is `unknown`. `faults::forks::members_end_identical_…` tests it.

**Why we first left the rest.** No answer keeps both D17 and D18 of [the list](../../docs/promises.md): that the answer is true and final, and that it is `unknown` only in the cases named there.

- *After a `vouch`.* In one run, A dies with a transaction that nobody else has stored, and B only reboots. In another, A and B commit it, and B boots from a snapshot from before.
  B and C are the same in both, and the operator vouches in both. `committed` is false in the first run, and D18 forbids `unknown` there. So the answer is `aborted` in both.
  Waiting for A is no way out, since a `vouch` is for when A may never return.
- *After a `void`.* The commit is rolled back on all members. `committed` would keep its client from selling the seat again, and `unknown` would hide what the group knows.

In both cases `aborted` is true of the data for good, and it is safe to run the transaction again. A new timeline after every `vouch` would take one line. It would only weaken D18,
and leave in doubt every client whose commit was cut off by the outage that called for the `vouch`.

**Independent attack.** The argument holds, as a conflict between D17 and D18: the members cannot tell the two runs apart, so any cure gives up one of the two.

## The choice: D17 is kept, and D18 is amended

A false `aborted` tells a client that a sale which it has confirmed never happened. A needless `unknown` costs it a query for its rows. So the answer is `unknown` after anything
that may have given up commits, unless the verdict is on record. It took more than the one line that we had expected, since reading the code found five more ways to a false `aborted`:

| Case | Why there was no new timeline | Now |
|---|---|---|
| A `vouch` for a plain suspect | It skipped too few terms | Every order skips 2³² |
| A `vouch` within 1.5 s of the leader's death, or while the suspect catches up | The member reported a quorum, and skipped none | It skips. A needless `vouch` costs an election |
| A `vouch` for a disk from before an earlier `vouch` | It skipped from its own old term, to about where the others already were | It checks the gap after each candidate's log |
| A forced recovery | The timeline began at the new membership, and a waiting question could be logged before that | It skips 2³² too |
| `accept-copy`, or incomplete logs on a majority, who elect without an order | Nothing skipped | The candidate skips |
| `void --accept-loss` | It recorded `aborted` | It records `unknown`. A void without an order still says `aborted`, since no client can have seen that commit |

**Test.** `open::unnoticed::a_commit_that_a_wrong_vouch_lost_is_not_called_aborted`, and `losses` in the simulation. Three tests of forced voids in `faults::voiding` now expect `unknown`.

**Cost.** Clients whose commits were cut off by the outage before a `vouch` get `unknown`, where `aborted` was mostly true. No format changes: old logs have their gaps where they had them.

## A disk from before an earlier gap

Such a member's own skip lands about where the others already are. Two ways to go on without a new gap were left, and the simulation showed both:

- **It restarts before the election.** The trust that the order gave was on disk, and the duty to check the gap was only in memory.
- **No election comes.** A leader that was paused, and whose term is higher than the skipped one, goes on with this member as its majority. We found this one while mending the first.

| Option | |
|---|---|
| Store the duty beside the trust | A new record in the log's format, for a state that lasts a second. |
| Infer it at the start, from a term that is a gap past the log's | A member that has merely heard of the last gap would leave a needless one. One that has since got a few entries would forget. |
| **Store neither** | Chosen. The disk is marked trusted only when the member has caught up, as for any suspect. An operator's word that nobody has joined already ended with a restart. |

It costs a second `vouch` if a member restarts before it has caught up, and the group cannot do without it. For the second way, a member that hears a leader before any election skips past that leader's term.
It does so once for each order, since a learner is asked for no vote and would otherwise end every term.

**Test.** In the simulation's `losses`: `a_vouch_for_an_old_disk_does_not_outlast_a_restart_before_the_election` and `a_vouch_for_an_old_disk_lets_no_earlier_leader_go_on`.
