# A schema change that too few members finish keeps writers off its tables

**State:** open

**Scripts:** none.

**How it showed.** A function returned at once where the client ran it, and never in a trial. The job stayed open, and its table took no write. If a minority finishes, the job is aborted after a minute or more. If none does, it lasts until it is canceled.

**Cause.** Nobody knows how long a trial should take. It yields to sales, runs on other machines, and may wait for readers.

**Why it is not mended.** No code was tried. Any limit would abort some honest change of a large table, each time that it is run. A client can set one, and the job ends with its client.

**Test.** `open::hangs::a_job_that_no_member_finishes_gives_up_its_tables`, which is expected to fail.

## What to avoid

Run migrations with a `statement_timeout`, which also ends this wait.
