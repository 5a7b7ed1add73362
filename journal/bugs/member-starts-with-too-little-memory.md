# A member with 256 MB started, and was killed for memory under load

**State:** mended

**Scripts:** none. It is in [scenario-runs](../scenario-runs.md), and was not reproduced again.

**Cause.** Under a bulk load the member's own process takes 130 MB beside PostgreSQL. Nothing said so, or checked it.

**Fix.** A member refuses to start if its machine or control group has under 420 MB, and says that it needs 512 MB, the least that has been seen to work. `machine.memory` may still be less, since it only sizes caches and budgets.

**Test.** `a_machine_with_too_little_memory_is_refused` tests the rule. No test runs a member in so small a control group.

**Cost.** A quiet member that got by with less no longer starts.
