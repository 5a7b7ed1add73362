# A prepared statement kept a revoked right to a schema, through another client's analysis

**State:** mended

**Scripts:** `prepared-statement-keeps-a-revoked-schema-right.py`

**Found by** an independent test of clients.

**How it showed.** Clients of one login role chose theirs with `SET LOCAL ROLE`. After `REVOKE USAGE` from the guest, staff ran the same text, and the guest went on reading and writing.

**Cause.** That right is checked only at analysis, and clients share a statement by the role of their sessions.

**Fix.** Whenever a transaction sets or restores `role` or `session_authorization`, its backend invalidates all cached statements (`session/plans.rs`). To invalidate only what was analyzed under a local role would leave the guest the login role's analysis.

**Test.** `clients::caches::a_local_role_does_not_use_a_statement_that_another_has_analyzed`.

**Cost.** A backend plans again twice for each transaction with a local role. A statement that was prepared under one role and is run under another now needs that one's right to its schemas, as on PostgreSQL after any invalidation.
