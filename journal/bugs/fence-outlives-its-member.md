# A fence outlived its member's restart, and stopped its table's writers for good

**State:** mended

**Scripts:** none. Seed 10 of [the independent check](../independent-check.md) at `3991205a` showed it once.

**Found by** the independent check.

**How it showed.** A member was rebooted during an `ALTER TABLE`, in a run with voided commits. Its fence stayed on every member with no client left, and the table's writers hung.

**Cause.** A member lifted the fences of its earlier lives at one tick only: the one that took it from `recovering` to `online`. If it was `stuck` in between, that tick never came.
The others lift a fence only while they are online and see its member away, and they were stuck too. The record is lost, so that this struck seed 10 is likely and not proven.

**Fix.** A member knows which fences its guards keep up. At every tick online it lifts any other that stands in its name. The others still do so while it is away.
Both now repeat that each second until the fence is gone. They named it once, though a late proposal could raise it again.

**The same mistake elsewhere.** None found by reading. The coordinator tells a job of an earlier life by its incarnation at every tick, and repeats its decision. A reservation ends with its job, and a lock with its registration.

**Test.** `faults::voiding::a_fence_falls_although_its_member_restarted_while_all_were_stuck`. The test in `flow/fences.rs` demanded that a fence is named only once, and now demands the repetition.

**Cost.** A fence's lifting is now and then logged twice.
