# The lock manager logged that a member "cannot apply" a commit, and set off an alarm

**State:** mended

**Scripts:** none. Seeds 141, 201 and 204 of the recorder showed it, from `4029bc5` on. They plant commits that no member can apply.

**How it showed.** The check searches the logs for signs of a divergence, and excuses lines that name the planted table. Six lines said "evicting member N from the lock table: it is stuck at a commit that it cannot apply".

**Cause.** The line was new in `4739277`, and quoted the member's standing in full. It was true, and the members ended identical. So the alarm was false, as [an earlier one](donor-line-speaks-of-a-void.md) was.

**Fix.** Only the words have changed, to "it is stuck". No behaviour has, and neither has the check, so a later pass is no evidence of anything. A member that cannot apply a commit still says so in its own log.

**Test.** None, as only a message changed.

**Cost.** None.
