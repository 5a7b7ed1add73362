# A range that is reserved through two connections can hold numbers that were drawn

**State:** open

**Scripts:** none; what is left of [this](range-reserved-by-a-maximum.md)

**How it shows.** Clients take turns by a lock that the drawing session does not hold. One calls `nextval`, within a second of draws through another member, and sends its `setval`
through another connection, as a pool may. The range holds numbers that the other member gave out. By reading, so it does if a plain `INSERT` drew the value and only another
connection read it back, or if a change of the sequence committed between the two calls.

**Cause.** The check needs the session that was told the value. Any other sends a `setval` to a constant, just as an operator or `pg_restore` does, and theirs must succeed.
So only the draw could prevent it, by never coming from an overtaken lease.

**Tried.** Each transaction that may tell its client a value took the newest lease for its first draw. That failed in two ways, on three members with four clients each:

- A member that was 40 ms away had not yet heard of the newer lease, and 12 ranges of 12 still held sold numbers. Each draw would need a barrier as well.
- Members then race for a lease with every `INSERT ... RETURNING`, and the farthest always loses. One that was 5 ms away fell from 203 sales a second to 0.2. The others lost 60%.

**Test.** `open::divergence::a_range_is_reserved_through_another_connection_than_drew_its_first_value`, which is expected to fail.

## What to avoid

Call `nextval` and `setval` in one transaction. Or draw the numbers with `SELECT nextval(...) FROM generate_series(...)`, which never repeats one.
