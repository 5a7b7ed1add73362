# A range that is reserved under another connection's lock can hold numbers that were drawn

**State:** open

**Scripts:** none; a variant of `reserved-range-repeats-numbers-that-were-drawn.py`, found while mending that

**How it shows.** Clients take turns by a lock that the drawing session does not hold itself, but another connection, or the application. One reserves a range with
`nextval` and `setval`, within a second of draws through another member. The range holds numbers that those got.

**Cause.** `nextval` answers from its member's lease, which may lie below another member's. It takes the newest only if it can see that the session holds a lock.

**Considered, and not built.** Failing the `setval`: nothing tells it from the usual `setval(max(id))` after an insert, and the gateway would run it again with the old number in it.
Doing without leases would mend it, and make every `nextval` cost a commit.

**Test.** `open::divergence::a_range_is_reserved_under_a_lock_that_another_connection_holds`.

## What to avoid

Take the lock on the connection that calls `nextval` and `setval`. Or draw the numbers with `SELECT nextval(...) FROM generate_series(...)`, which never repeats one.
