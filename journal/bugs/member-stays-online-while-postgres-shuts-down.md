# A member stayed online while its PostgreSQL refused every new backend

**State:** mended

**Scripts:** `member-stays-online-while-its-postgres-shuts-down.py` (K204)

**Found by** a failure of `transactions::yielding::a_holder_outlasts_a_leader_that_dies`, which got `57P03` for two minutes.

**How it showed.** After a SIGTERM to its postmaster, a member stayed `online`, and each transaction that needed a new backend got "the database system is shutting down".

**Cause.** On that signal PostgreSQL waits for its open connections, and the member's own never end. The member watched only for a PostgreSQL that exits or does not answer.

**Fix.** The member also watches the status in `postmaster.pid`. Once that says `stopping`, it leaves service, ends PostgreSQL and starts it again. No commit is blamed.

**Options.** The watchdog's knock is answered before a login is refused, and a full login every few seconds would cost more. PostgreSQL's log line depends on `log_min_messages`.

**Test.** `faults::supervision::a_postgres_that_another_program_tells_to_shut_down_is_replaced`, which gave up waiting on `b3742c03`.

**Cost.** Five reads of a small file each second. The member's clients are dropped, as after a crash of PostgreSQL.

Who sent the signal in that test [is not known](signal-reaches-a-reused-process-id.md).
