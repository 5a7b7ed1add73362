# An `UPDATE` gave ten buyers two seats

**State:** mended

**Scripts:** `update-gives-ten-buyers-two-seats.py`, `fetching-ahead-raises-errors-that-postgres-would-not.py`, `more-statements-wait-and-deadlock-than-are-listed.py`

**How it showed.** With locking on, an `UPDATE` that took each seat from a subquery with `FOR UPDATE SKIP LOCKED` offered nine buyers the same one. Inserts raised errors that
PostgreSQL never reaches, an update kept foreign-key checks out, and a delete of 2,500 rows locked its whole table.

**Cause.** To save round trips, a statement fetched up to 256 rows before it wrote any, and locked them together, as strongly as it guessed. The limit of
8,192 rows counted locks.

**Fix.** Fetching ahead is deleted, for writes and for `SELECT ... FOR`. The limit counts rows. Inserts and foreign-key checks go on locking up to that limit,
where they used to stop after 1,024 round trips.

**Test.** `transactions::as_postgresql::each_row_is_written_before_the_next_is_fetched` and `statements_that_would_not_wait_in_postgresql_are_answered_at_once`.

**Cost.** A round trip to the leader for each row, up to 8,192 of a table in a statement. That holds for writes with locking on, and for `SELECT ... FOR` and each row that
it skips in both modes. On one very busy machine, through a follower, an insert of 19,000 rows took 3.1 s for 0.35, and an update of 20,000 took 3.0 s for 0.58.
Statements of one row, and `COPY`, cost what they did. [A plain scan](scan-pays-a-round-trip-for-each-row.md) has since got its speed back, and [so have most other statements](../lock-batches.md).

**Tried and failed.** On paper, stricter conditions for fetching ahead. Any expression that can raise an error tells, by which of two errors comes first.

**Independent attack.** [Random schedules](../random-schedules.md) found no trace of it. The cost grows with the distance to the leader: at 10 ms each way, an `UPDATE` or a `FOR UPDATE` of 500 rows took 13 s,
and held its first rows all that time.
