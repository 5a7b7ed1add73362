# A schema change kept its table closed after its client had gone

**State:** mended

**Scripts:** `deadlock-of-jobs-outlasts-its-clients.py`

**How it showed.** A client sent `ALTER TABLE`, which waited for a reader, and closed its connection. The job stayed open, and so did a deadlock among jobs whose clients had all left.

**Cause.** Drivers say `Terminate` before they close. The gateway serves what was sent before a goodbye, as PostgreSQL does, and did so for ever.

**Fix.** A job is canceled 5 s after its client has closed its side of the connection. Until then it may commit, so a `COMMIT` that is followed at once by a goodbye still does.

**Test.** `ddl::jobs::a_job_ends_when_its_client_has_said_goodbye`.

**Cost.** A large transaction whose client sends `COMMIT` and leaves without reading the answer is rolled back if it takes over 5 s. Nobody was told that it had committed.

**Independent attack.** The job also ended when it came from a session or a transaction with a temporary table, from a `DO` block that commits, and from the middle of a query string.
