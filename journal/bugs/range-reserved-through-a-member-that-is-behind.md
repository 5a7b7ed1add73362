# A range that was reserved through a member that was behind held numbers that had been drawn

**State:** mended

**Scripts:** none; what was left of [this](range-reserved-under-another-connections-lock.md)

**How it showed.** Clients took turns by means that the drawing session did not show. One called `nextval` on a member that had not yet applied another member's lease, without
`synchronized` reads, and `setval` in a later transaction. The range held numbers that the other member had given out. So it did if the client learned the first value only by
reading back a row that it had inserted.

**Cause.** A value was judged when it was drawn, and that member could not know that its lease was not the newest.

**Fix.** It is judged at the `setval`. The session remembers when it drew. The member remembers which position each of its barriers and commits has shown to cover all before it
(`replicator/src/soundings.rs`). Unless the member's own lease is the newest, `setval` asks the group whether the sequence has moved after the position that covers the draw. If not, it gets `40001`.
A value counts as known to the client once any query has returned rows of a table. [A `setval` with `max(`](range-reserved-by-a-maximum.md) was still let through.

**Test.** In `data::sequences`: `a_range_is_not_reserved_through_a_member_that_was_behind` and `a_range_is_not_built_on_an_overtaken_value_that_was_read_back`.

**Cost.** No round trip for a draw, and it no longer reads the sequence's page. A `setval` to a higher value may cost an entry in the log. One to a higher constant gets `40001` in two more cases, until anybody leases again or the
session runs `DISCARD SEQUENCES`: after an insert and a query, and if its member passed no barrier and made no commit between an unsynchronized draw and the last lease.

**Rejected.** A barrier before each draw that a client may see would add a round trip to each sale.

**Independent attack.** A range was still built on an overtaken value that was read back by `RETURNING`, by `COPY ... TO`, or inside `DO`. These now count as telling it, and so does a `CALL`.
So a `setval` to a higher constant can get `40001` after those too. The test is `a_range_is_not_built_on_an_overtaken_value_however_that_is_read_back`.

**A second attack.** A range that was reserved within one statement lay above another member's draws: by a function in a query, in a plain `INSERT` and in `DO`, and by `setval` of `nextval`.
