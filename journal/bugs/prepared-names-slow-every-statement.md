# Each name that SQL had prepared slowed every later statement

**State:** mended

**Scripts:** `prepared-names-slow-every-statement.py`

**Found by** an independent test of `71ab3c47`, which caused it.

**How it showed.** After 4,000 `PREPARE`s, `SELECT 1` took over five times as long.

**Cause.** Each transaction looked all names up, copied and compared them, and each report of the session carried them all.

**Fix.** The backend reports each name as it comes or goes, and the gateway keeps the set. One live name is enough to show that the session is pinned. A counter of changes would have left each `PREPARE` slow.

**Test.** `clients::sessions::a_session_can_prepare_tens_of_thousands_of_names`.

**Cost.** None.
