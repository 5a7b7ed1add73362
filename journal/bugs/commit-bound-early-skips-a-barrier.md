# A synchronized read could be stale after a `COMMIT` that had been bound before other statements

**State:** mended

It was found by reading.

**Cause.** The gateway took a transaction for ending when its `COMMIT` was bound, and forgot that at the next statement. What was pipelined
behind the later Execute seemed to have a snapshot already, and passed no barrier.

**Fix.** It also notes the Execute of that portal.

**Test.** `what_follows_a_commit_that_was_bound_early_passes_a_barrier`.

**Cost.** None.

**Independent attack.** On a member that applied slowly, an early `ROLLBACK`, `AND CHAIN` and odd spellings passed. With two endings bound to two portals, a read behind the first was stale.
Such a transaction now passes a barrier before each statement: `what_follows_the_first_of_two_bound_endings_passes_a_barrier`.
