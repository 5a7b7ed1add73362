# A range that is reserved in two transactions, without a lock, can hold numbers that were drawn

**State:** open

**Scripts:** none; what is left of [this](range-reserved-under-another-connections-lock.md)

**How it shows.** Clients take turns by means that the drawing session does not show. One calls `nextval` on a member that has not yet applied another member's lease, without
`synchronized` reads, and `setval` in a later transaction. The range holds numbers that the other member gave out. By reading, so it does if the client learns the first value only by
reading back a row that it inserted, or if the text of its `setval` holds `max(`.

**Cause.** That member cannot know that its lease is not the newest. At the `setval`, a lease that it learned of late looks like one that was taken after the draw.

**Tried.** The refusal that mended the rest. Widening it to every later lease would fail any `setval` to a higher constant by a session that has ever drawn. A barrier before each
draw that a client may see would add a round trip to each sale, and that is what `synchronized` already offers.

**Test.** `open::divergence::a_range_is_reserved_through_a_member_that_is_behind`.

## What to avoid

Call `nextval` and `setval` in one transaction. Or draw the numbers with `SELECT nextval(...) FROM generate_series(...)`, which never repeats one.
