# A group stayed down after `interlock accept-copy`, because that member lost its power

**State:** mended

**Scripts:** none. Seed 6 of the recorder showed it at `259c3d0`.

**How it showed.** All three disks were moved after a crash, and an operator accepted one. That member's power failed before it had caught up, and the others rebooted too. The group then asked for `interlock vouch`, and stood for good.

**Cause.** It came from [our rule for small groups of copies](first-members-go-back-together.md). `accept-copy` ends that wait, but only the running process knew of it.

**Fix.** The command leaves a file, `accepted`, and the member repeats the operator's word at each start while that is there. The file goes once the member counts in elections again, or finds its database to be a copy again.

**Test.** `faults::state_transfer::a_copy_that_an_operator_has_accepted_stays_so_across_a_power_cut`, which failed before.

**Cost.** One more file. A snapshot of the whole volume that is taken in those moments counts as accepted too.

**Independent attack.** Seed 6 now passes, and so do seeds 71 and 72, with moved disks, torn and old copies, kills and power cuts. We also cut all power right after the command, at the election, during a transfer and as the file went.
No commit was lost, and no group stood. In the first two cases status asked for `accept-copy` again, which sufficed.

One fault: a backup that held the file, put back later, passed for a plain suspect. It did not serve, but status advised a `vouch` though the only member with a later commit was absent. A member that finds its database to be a copy now removes
the file, and status says that data is missing. The test is `a_copy_of_an_accepted_copy_is_not_accepted`, which failed before. Seed 6 and the cases above passed again with that.

What remains: if the accepted member's log is damaged while the file is there, status does not name that member. With its log cut short, the group still waited for everyone and kept every commit.
By reading, the file can go a moment before the log's marker does. A power cut just then would cost a `vouch`.
