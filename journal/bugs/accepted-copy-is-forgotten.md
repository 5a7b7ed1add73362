# A group stayed down after `interlock accept-copy`, because that member lost its power

**State:** mended

**Scripts:** none. Seed 6 of the recorder showed it at `259c3d0`.

**How it showed.** All three disks were moved after a crash, and an operator accepted one. That member's power failed before it had caught up, and the others rebooted too. The group then asked for `interlock vouch`, and stood for good.

**Cause.** It came from [our rule for small groups of copies](first-members-go-back-together.md). `accept-copy` ends that wait, but only the running process knew of it.

**Fix.** The command writes the operator's word into the log's marker, `incomplete`, and the member repeats it at each start while it is there. It goes with the marker, once the member counts in elections again.
Whatever makes the log incomplete anew empties the marker: damage, a lost end, a copy, or word of a later generation. At first the word was a file of its own, `accepted`, which the attacks below speak of.

**Test.** `faults::state_transfer::a_copy_that_an_operator_has_accepted_stays_so_across_a_power_cut`, which failed before.

**Cost.** One more flush when the marker is written. A snapshot of the whole volume that is taken in those moments counts as accepted too. A file `accepted` from a build between the two fixes is ignored, which may cost a `vouch`.

**Independent attack.** Seed 6 now passes, and so do seeds 71 and 72, with moved disks, torn and old copies, kills and power cuts. We also cut all power right after the command, at the election, during a transfer and as the file went.
No commit was lost, and no group stood. In the first two cases status asked for `accept-copy` again, which sufficed.

One fault: a backup that held the file, put back later, passed for a plain suspect. It did not serve, but status advised a `vouch` though the only member with a later commit was absent. A member that finds its database to be a copy now removes
the file, and status says that data is missing. The test is `a_copy_of_an_accepted_copy_is_not_accepted`, which failed before. Seed 6 and the cases above passed again with that.

**Second attack,** by someone who wrote neither fix. The file spoke for more than the operator had seen, and only a copy of the database ended it.

- A log that was damaged after the command passed for a plain suspect's. With a third member absent, status advised a `vouch` instead of naming the member that had lost data. That was reproduced.
- By reading, so did a log that was emptied or put back by itself, and a disk that had been told of a later generation.
- By reading, the file could go a moment before the marker, and was written only after the database had been let into use. A power cut in either moment, or a full disk in the second, cost a `vouch`.

All have one cause, two records of one fact, and so the word moved into the marker. It is now written before the database is used. The tests are `an_accepted_copy_whose_log_is_then_damaged_says_that_data_is_missing`,
which failed before, and the log store's `an_operators_acceptance_lasts_until_…`. The two earlier tests look at the marker where they looked at the file, and assert the same.
A power cut between the command and the start of PostgreSQL still makes status ask for `accept-copy` again.

**Independent attack.**
A third attack found no fault: the word outlasted kills, a stop and lost witnesses in groups of two, three and five, which resumed with every commit. It ended when the log was cut, emptied or put back by itself, when the certifier's checkpoint was deleted, and when the directory was copied again; with an old log and the only later commit on an absent member, status said that data was missing, and the commit was kept. The two changed tests are as strict as before.
