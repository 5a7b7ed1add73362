# `SYSTEM_USER` was null

**State:** mended

**Scripts:** `system-user-is-null.py`

**Found by** an independent test of clients and sessions (K286).

**How it showed.** From PostgreSQL 16 on, an audit trail named nobody.

**Cause.** The gateway checks the password, and the backend's own login has no identity.

**Fix.** A backend that the gateway starts takes its role's name and SCRAM as its identity.

**Test.** `clients::predecessors::the_system_user_is_the_role_that_gave_its_password`, from 16 on.

**Cost.** None. A job of pg_cron has that identity too, although it gives no password.
