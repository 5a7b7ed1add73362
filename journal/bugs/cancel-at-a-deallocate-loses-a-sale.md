# A late cancel failed PDO's `DEALLOCATE`, and the sale was confirmed and not stored

**State:** mended

**Scripts:** `cancel-at-a-deallocate-loses-a-confirmed-sale.py`

**Found by** an independent test of clients.

**How it showed.** In a block that had had a savepoint, 11 of 100 sales with a late cancel were confirmed and missing. Plain PostgreSQL lost 3 of 300.

**Cause.** Since `68bc85e9` a cancel fails, in the backend, whatever waits for its barrier. PDO ignores that error, and takes the tag `ROLLBACK` for success.

**Fix.** Such a cancel is ignored if the message is housekeeping, as PostgreSQL ignores one between statements.

**Test.** `a_cancel_at_a_barrier_fails_no_housekeeping`, among the gateway's own.

**Cost.** None. PostgreSQL's own window remains.
