# A range that is reserved by a statement with `max(` in it can hold numbers that were drawn

**State:** open

**Scripts:** none; what is left of [this](range-reserved-through-a-member-that-is-behind.md)

**How it shows.** A client draws a value that another member's lease has overtaken, and holds no lock of its own. In a later transaction it reserves a range by a statement like
`SELECT setval('s', currval('s') + max(size)) FROM batch`. The range holds numbers that the other member gave out. By reading, so it does if it learns its value through another connection alone.
It also does if it reserves by `ALTER SEQUENCE ... RESTART WITH`.

**Cause.** `setval(max(id))` repairs a sequence, rests on no draw, and must not fail. Only its text tells it from a reservation.

**Tried.** The check that mended the rest finds this range too, and is skipped on purpose. Without the exception, every such repair by a session with an overtaken value would fail until somebody leases again.
We found no sharper rule: `max(id)` is also how a client reads back its own value.
No fix was tried for `RESTART WITH`, which is mostly meant as a reset.

**Test.** In `open::divergence`: `a_range_is_reserved_by_a_statement_that_finds_a_maximum` and `a_range_is_reserved_by_restarting_its_sequence`.

## What to avoid

Call `nextval` and `setval` in one transaction. Or draw the numbers with `SELECT nextval(...) FROM generate_series(...)`, which never repeats one.
