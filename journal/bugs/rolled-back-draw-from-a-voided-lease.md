# A block that rolls back may have drawn a value that a `setval` had just given back

**State:** mended

**Scripts:** none; what is left of [this](voided-lease-is-drawn-after-setval.md)

**Found by** the author, while mending that.

**How it shows.** A `setval` through one member sets a sequence back into another member's unused lease. Before that member has applied it, a transaction block there calls `nextval`, and rolls back.
The value is drawn again. It is sold twice only if the client uses it although its transaction never committed.

**Cause.** A draw is checked when its transaction commits. A rollback cannot fail.

**Rejected.** A barrier before each draw in a block would add a round trip to most sales, and was not built.

**Fix.** There are no leases without `CACHE`. The [counter](../sequences.md#one-counter) has read every `setval` that was answered before a draw began. The test is now `data::sequences_set::what_a_block_drew_behind_a_setval_is_not_drawn_again_after_its_rollback`.
