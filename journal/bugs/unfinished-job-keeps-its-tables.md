# A schema change that too few members finish keeps writers off its tables for a minute or more

**State:** open

**Scripts:** none.

**How it showed.** A function returned at once where the client ran it, and never in a trial. The job stayed open, and its table took no write. If a minority finishes, the job is aborted after a minute or more. If none does, it lasts until it is canceled.

**Cause.** Nobody knows how long a trial should take. It yields to sales, runs on other machines, and may wait for readers.

**Mended in part.** It no longer lasts for good. The origin has run the same statements, so their time there is a measure. A schema change without a `statement_timeout` now gets `57014` if no majority is ready, and nobody waits for a reader, after
`interlock.trial_patience` (a minute), as much again for each quarter of a second that the transaction took, and 5 s. That is 240 times its own time, where pacing can stretch it 16 times.
A change that needs more can set either, and zero sets no limit.

**Test.** `ddl::jobs::a_job_that_no_member_finishes_gives_up_its_tables`. It sets the limit to its least, and demands `57014` and a write afterwards.
What stays is in the test of the same name in `open::hangs`, which is unchanged: it gives the job 10 s under the default, and is expected to fail.

**Cost.** One more setting. Such a job still keeps its tables for a minute or more, as a statement that hangs would in PostgreSQL. Run migrations with a `statement_timeout` to have less.

**Independent attack.** On three members, an index and a rewrite of 600,000 rows committed under the default. With the setting at 1 ms, so did a load of 300,000 rows, a change that waited 8 s for a reader, and a
`CREATE UNIQUE INDEX CONCURRENTLY` that took members 8 s: the steps of the concurrent forms have no such limit. By reading, one sound change can meet it: an `ATTACH PARTITION` or the like, whose trial must first finish
a concurrent index that other members are still building. It gets `57014`, and can be sent again. Any role may set zero, so the limit guards against accidents and not against a table's owner, who can as well keep a lock.

The new test demands more of the outcome than the open one, and less of the time: **under the default, the open test's job still lasts longer than its 10 s.** No document promises those 10 s.
The test checks the default's value and runs the same code with a smaller one. A test of the default itself would take a minute, and four more for each second that a busy machine adds to the statement.

So the entry stays open, with that test and its limit. A default of 10 s would abort honest changes on a member that is only slow.

**Why no fix covers every case.** Take two runs. In one a trial never ends. In the other it ends a moment after the limit, on a member that is only slow. Up to the limit they look the same, processor time included, so any limit either keeps
the table that long in the first, or aborts a sound change in the second. Nor can the table be given up while the job stays open: a sale that commits meanwhile is in no trial, so a rewrite that then commits would drop an acknowledged row, against promise 1.
On PostgreSQL, a schema change that never ends keeps its table for good. Here only that table waits, and for a bounded time that the client can shorten.

**A reviewer's verdict: some wait is a limit, but the minute is a choice.** No timeout tells a slow trial from an endless one. Yet aborting a sound change breaks no promise, and costs only a retry, while waiting stops a table's sales.
So a shorter default would be just as correct, and would pass the open test. This is a trade-off that was decided for migrations, and not something that nobody can mend.

## What to avoid

Run migrations with a `statement_timeout`, or lower `interlock.trial_patience`.
