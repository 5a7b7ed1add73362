# A schema change that no member finished ignored `statement_timeout`

**State:** mended

**Scripts:** `job-that-no-member-finishes-ignores-statement-timeout.py`

**How it showed.** A `CREATE INDEX` that was quick on its origin, and endless when members repeated it, kept its table until somebody canceled it.

**Cause.** The timeout reached a trial only as a limit on its waits for locks, and the coordinator starts no clock before one member is ready.

**Fix.** The origin aborts the job with `57014` if no member is ready, and none waits for a reader, after the timeout, 5 s, and sixteen times what the transaction took.
The timeout alone would be wrong: a migration repeats many statements, each of which kept within it, and pacing can stretch them sixteenfold.
Without a timeout there is [a wider limit](unfinished-job-keeps-its-tables.md).

**Test.** `ddl::jobs::statement_timeout_ends_a_job_that_no_member_finishes`.

**Cost.** One more field in the hand-off, which is not stored.

**Independent attack.** The timeout held in a `DO` block that commits, and beside a temporary table. It was still ignored if the same transaction also wrote a megabyte of rows.
Such a job now has the same limit, from when its last fragment is sent. The test has both sizes, and failed without that.
It was also ignored for a minute if just a minority finished. The clock now runs until a majority is ready (`statement_timeout_ends_a_job_that_only_its_origin_finishes`).
