# A block that rolls back may have drawn a value that a `setval` had just given back

**State:** open

**Scripts:** none; what is left of [this](voided-lease-is-drawn-after-setval.md)

**Found by** the author, while mending that.

**How it shows.** A `setval` through one member sets a sequence back into another member's unused lease. Before that member has applied it, a transaction block there calls `nextval`, and rolls back.
The value is drawn again. It is sold twice only if the client uses it although its transaction never committed.

**Cause.** A draw is checked when its transaction commits. A rollback cannot fail.

**Rejected.** A barrier before each draw in a block would add a round trip to most sales, and was not built.

**Test.** `open::divergence::what_a_block_drew_from_a_voided_lease_is_drawn_again_after_its_rollback`.

**What to do.** Commit the transaction that drew a value, or use `synchronized` reads.
