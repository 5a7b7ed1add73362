# A range that was reserved under another connection's lock held numbers that had been drawn

**State:** mended

**Scripts:** none; a variant of `reserved-range-repeats-numbers-that-were-drawn.py`, found while mending that

**How it showed.** Clients took turns by a lock that the drawing session did not hold itself, but another connection, or the application. One reserved a range with
`nextval` and `setval`, within a second of draws through another member. The range held numbers that those had got.

**Cause.** `nextval` answers from its member's lease, which may lie below another member's. It took the newest only if it could see that the session held a lock.

**Fix.** A session remembers that it was told such a value, by a query, `RETURNING`, `currval` or `lastval` (`sequences/ranges.rs`). A `setval` beyond it gets `40001` until the session
draws again, so sending the statement again does not help. Within one transaction the check no longer asks for a lock, and is repeated once the member has caught up.
What was left has [its own entry](range-reserved-through-a-member-that-is-behind.md).

**Test.** `data::sequences::a_range_that_is_reserved_under_a_lock_that_no_member_sees_…`. Without the fix it repeated 552 numbers.

**Cost.** A draw in a statement that returns rows reads the sequence's page. A `setval` to a higher constant cannot be told from a reservation. After such a draw it too gets `40001`,
until anybody leases again or the session runs `DISCARD SEQUENCES`. `setval(max(id))` is let through.

**Rejected.** A lease for each value that a client is told: every `INSERT ... RETURNING id` would cost two commits, for which all members would compete.

**Independent attack.** An overtaken value that came by `CALL`, a held cursor or a writing `WITH` got `40001`, and so did `setval` with `false` and in a `DO` block.
One that came by `COPY ... TO` did not, which is [mended](range-reserved-from-a-copied-value.md). Nor did one in a `DO` block's notice, but such a block now counts as telling. `RESTART WITH` was [let through too](range-reserved-by-a-maximum.md).
