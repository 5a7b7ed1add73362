# `accept-copy` did not say what may be lost

**State:** mended

**Scripts:** none (part of K13)

**Found by** an independent test of the operator's tools.

**How it showed.** By reading: it acted at once, and printed nothing of a loss, though `recover` and `void` do.

**Cause.** Only the guide had the warning.

**Fix.** It first says what may be lost.

**Tried and failed.** We also made it need `--accept-loss`. Scripts that follow the earlier guide then left the group down, as the independent recorder's did in four runs.

**Options.** A warning that comes with the deed would have kept scripts working, and come too late.

**Test.** `faults::state_transfer::a_group_whose_disks_were_all_moved_after_a_crash_goes_on_when_an_operator_accepts_one`.

**Cost.** Scripts need the option.
