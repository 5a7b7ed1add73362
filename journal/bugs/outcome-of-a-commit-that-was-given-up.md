# `interlock.outcome()` says `aborted` of an acknowledged commit that an operator gave up

**State:** open

**Scripts:** none.

**How it showed.** After a `vouch` for an old disk, or a `void`, a commit that was acknowledged is called `aborted`.

**Mended.** A `vouch` on a member that knows it has lost data now starts a new timeline, so the answer is `unknown`. `faults::forks::members_end_identical_…` tests it.

**Why the rest stays.** No answer keeps both D17 and D18 of [the list](../../docs/promises.md): that the answer is true and final, and that it is `unknown` only in the cases named there.

- *After a `vouch`.* In one run, A dies with a transaction that nobody else has stored, and B only reboots. In another, A and B commit it, and B boots from a snapshot from before.
  B and C are the same in both, and the operator vouches in both. `committed` is false in the first run, and D18 forbids `unknown` there. So the answer is `aborted` in both.
  Waiting for A is no way out, since a `vouch` is for when A may never return.
- *After a `void`.* The commit is rolled back on all members. `committed` would keep its client from selling the seat again, and `unknown` would hide what the group knows.

In both cases `aborted` is true of the data for good, and it is safe to run the transaction again. A new timeline after every `vouch` would take one line. It would only weaken D18,
and leave in doubt every client whose commit was cut off by the outage that called for the `vouch`.

**Test.** `open::disks::a_commit_that_a_wrong_vouch_lost_is_called_aborted`.

**Independent attack.** The argument holds, as a conflict between D17 and D18: the members cannot tell the two runs apart, so any cure gives up one of the two.

## What to avoid

Do not vouch for a disk that may have been restored. After a `void`, look in `interlock.voided` for what was rolled back.
