# A held cursor shows the rows of a commit that failed

**State:** mended

**Scripts:** `held-cursor-shows-a-booking-that-never-committed.py`

**Found by** an independent test of clients and connectors, at `b3742c03`.

**How it showed.** A `COMMIT` got `40001`, for a caught conflict or for lost locks. `FETCH` then returned its booking.

**Cause.** PostgreSQL detaches such a cursor before our checks at the commit. We closed it only after a lost verdict.

**Fix.** Any rollback closes the transaction's new cursors, except that of a hand-off which waits for its verdict.

**Test.** `clients::portals::a_held_cursor_goes_with_a_commit_that_fails`, which failed on `b3742c03`.

**Cost.** None.
