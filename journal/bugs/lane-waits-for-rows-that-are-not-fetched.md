# A locking query in a lane waited for rows that were never fetched

**State:** mended

**Scripts:** `lanes/lane-waits-for-rows-that-are-not-fetched.py` (K260).

**Found by** an independent test of lanes.

**How it showed.** asyncpg's `fetchval` of the first free seat waited for the holder of the fifth.

**Cause.** The gateway asked for the locks of all rows, and only then found them more than the Execute takes.

**Fix.** It checks the result before it asks for any lock.

**Test.** `transactions::lane_admission::a_locking_query_waits_for_no_row_that_its_client_does_not_fetch`.

**Cost.** Such a result is read twice.
