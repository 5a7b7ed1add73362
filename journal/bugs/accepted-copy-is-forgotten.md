# A group stayed down after `interlock accept-copy`, because that member lost its power

**State:** mended

**Scripts:** none. Seed 6 of the recorder showed it at `259c3d0`.

**How it showed.** All three disks were moved after a crash, and an operator accepted one. That member's power failed before it had caught up, and the others rebooted too. The group then asked for `interlock vouch`, and stood for good.

**Cause.** It came from [our rule for small groups of copies](first-members-go-back-together.md). `accept-copy` ends that wait, but only the running process knew of it.

**Fix.** The command leaves a file, `accepted`, and the member repeats the operator's word at each start while that is there. The file goes once the member counts in elections again, so no later copy has it.

**Test.** `faults::state_transfer::a_copy_that_an_operator_has_accepted_stays_so_across_a_power_cut`, which failed before.

**Cost.** One more file. A copy of the directory that is taken in those moments counts as accepted too.
