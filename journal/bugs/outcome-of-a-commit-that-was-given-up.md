# `interlock.outcome()` says `aborted` of an acknowledged commit that an operator gave up

**State:** open

**Scripts:** none.

**How it showed.** After a `vouch` for an old disk, or a `void`, a commit that was acknowledged is called `aborted`.

**Mended.** A `vouch` on a member that knows it has lost data now starts a new timeline, so the answer is `unknown`. `faults::forks::members_end_identical_…` tests it.

**Why the rest stays.** A wrong `vouch` for a snapshot leaves the members exactly as a right one does, after which a recent outcome must be known. After a `void`
the commit is rolled back on all members, so `committed` would be false. In both cases `aborted` is true of the data, and it is safe to run the transaction again.

**Independent attack.** By reading only. A new timeline after every `vouch` would make a true `aborted` into `unknown`, and leave every client in doubt after a right one. No other fix was found.

**Test.** `open::disks::a_commit_that_a_wrong_vouch_lost_is_called_aborted`.

## What to avoid

Do not vouch for a disk that may have been restored. After a `void`, look in `interlock.voided` for what was rolled back.
