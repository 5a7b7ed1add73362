# Convoys that ran in vain skipped serial numbers

**State:** mended

**Found by** an independent test of convoys, which lost 44% of its numbers with `interlock.locking` on. That mode used to run nothing twice.

**How it showed.** We lost 38% when one sale in ten raised an error before its insert.

**Cause.** A rider that fails takes the run of all before it along, and they drew again. The rest of the convoy's batch went too.

**Fix.** A convoy with locks that is rolled back before its hand-off gives back all that it has drawn since anybody else did. The same story then lost 6%, on a busy machine.
No message changes: a whole batch, which never came back before, stands for that. An older manager ignores it.

**What remains.** A convoy that loses at its verdict skips its values, as any rerun does. So does one that another has drawn beside. In a mix with holders and lone sales, 17% were skipped where it was 21% with `interlock.locking` on, and 3% where it was 16% in the default mode.

**Test.** `transactions::locking_convoys::a_convoy_that_runs_in_vain_skips_no_number_and_one_that_commits_repeats_none`, and two of `sequences::counter` in the crate of locks.
