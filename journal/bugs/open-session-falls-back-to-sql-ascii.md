# An open session fell back to `SQL_ASCII`

**State:** mended

**Scripts:** `open-session-falls-back-to-sql-ascii.py`

**Found by** an independent test of clients.

**How it showed.** After `ALTER ROLE ... SET client_encoding`, an older session had `SQL_ASCII` on each new backend, and psycopg returned bytes for text.

**Cause.** That backend withdrew the role's default, and went back to the built-in value. The true default is the database's encoding, which the role's had hidden.

**Fix.** `withdraw_default` falls back to the database's encoding.

**Test.** `clients::sessions::an_open_session_keeps_its_encoding_when_its_role_gets_one`.

**Cost.** None.
