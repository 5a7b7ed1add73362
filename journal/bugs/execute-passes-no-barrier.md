# A portal that was bound earlier misses an acknowledged sale

**State:** mended

**Scripts:** `portal-that-is-taken-up-again-reads-stale.py`

**Found by** an independent test of clients and connectors, at `b3742c03`.

**How it showed.** On a member 10 ms away, a `CALL` sold a seat twice, a `DELETE` missed a sale, and JDBC's later fetches read stale rows through a function.

**Cause.** An Execute passed a barrier only if the last Bind had been of a write, and nothing had been executed since.

**Fix.** Every Execute does, but that of a `COMMIT` or `ROLLBACK`. One that arrives with its Bind shares that barrier.

**Test.** `clients::portals::a_portal_sees_what_was_acknowledged_before_its_execute`, which failed on `b3742c03`.

**Cost.** A round trip to a majority for each further fetch of a portal at READ COMMITTED.
