# A member that kept failing to start never fetched a database, or exited

**State:** mended

**Scripts:** `bad-catalog-page-stops-a-member-for-good.py`, `slow-starting-member-never-fetches-a-database.py`, `member-that-starts-on-a-failing-disk-stays-down.py`

**How it showed.** With a bad page in a catalog, or with a failure to apply that took over 30 s to come, a member restarted PostgreSQL for ever. With an I/O error at
its first opening of the log, its process exited.

**Cause.** Every error of the replicator's own statements passed for lost contact. Any attempt of 30 s cleared the count of failures. Every first failure but a full disk
passed for a mistake in the settings.

**Fix.** An error from PostgreSQL counts as a failure to apply does, unless it tells of a shortage, a shutdown or a missing library. Only an attempt that lasted *and* got
further clears the count (`relapses.rs`). A member whose disk fails at the start is `stopped`, says why, and keeps trying.

**Test.** In `faults::recovery`: `a_member_with_a_bad_page_in_its_catalog_fetches_the_database` and `a_member_that_starts_on_a_failing_disk_keeps_trying`. The slow
start has the unit test in `relapses.rs`.

**Cost.** None.

**Rejected.** Calling every `XX001` damage at once. One that meets the replicator's control connection would pass for the fault of a commit that is still being applied.

**Independent attack.** The database's owner set some twenty parameters for the database, among them `force_parallel_mode`, `exit_on_error` and a tablespace that does not exist, revoked all rights on it and
dropped `public`. A member that was then restarted came online as usual. No way was found for an ordinary role to make the replicator's own statements fail.
