# Lowering a `CONNECTION LIMIT` closed open sessions

**State:** mended

**Scripts:** `lower-connection-limit-closes-open-sessions.py`

**Found by** an independent test of clients.

**How it showed.** Three of six got `53300` at their next statement. On PostgreSQL all go on.

**Cause.** Pooled backends log in as the role, and PostgreSQL counted them against its limit.

**Fix.** Only the gateway counts, at a login. A backend sets the flag by which PostgreSQL leaves background workers out of that count (`session/identity.rs`). To queue for a backend would hang a client that holds the others.

**Test.** `clients::limits::open_sessions_outlive_a_lower_connection_limit`.

**Cost.** The limit does not hold on a member's private socket.
