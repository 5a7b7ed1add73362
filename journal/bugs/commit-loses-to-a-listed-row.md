# A holder lost its commit to a load that reserved its whole table

**State:** mended

**Scripts:** none. We found it by reading.

**How it showed.** A transaction had a table open before a load of over 4 million claims closed it, and wrote a row that the load had written too. The load committed, and the other got `40001` at its `COMMIT`.

**Cause.** Such a load only lists its claims. The screen looked at the list only if the load had read tables, and no later grant waited for it, since a lock's key does not show its table.

**Fix.** A load that takes locks [keeps them at any size](locks-stop-at-a-size.md), so it and the holder wait for each other. The lists of an optimistic load are screened, so it yields to an earlier holder.
`13201e79` also had each request name its tables, and held its grant back while a job reserved one as a whole. That was left out, since the test shows a later writer waiting without it. That was a mistake: see below.

| Other option | Why not |
|---|---|
| The load waits until its table has no other writer | One idle transaction fails it, and two loads fail each other. |
| A Bloom filter of the listed claims | Its false matches would stop sales of other tables for 12 to 25 s. |

**Test.** `ddl::bystanders::a_load_that_reserves_its_whole_table_fails_no_commit_over_one_of_its_own_rows`. As first written, it expected a load with locks to pass the holder and fail at its `COMMIT`, and so hung once that load waited.
It now tells that story with an optimistic load, which committed over the holder until its lists were screened.

**Cost.** The leader compares an optimistic load's listed claims with its screen. That load fails at its `COMMIT`.

## A later writer

A second reader saw that the rewritten test has its later writer only on the load's own member, and only once all rows are listed. So we tried the rest, with two members and halved thresholds.
A writer on member 2 has inserted another row. An optimistic load of 3,000 rows with 65 keys each commits through member 1. As soon as `interlock.jobs` lists it, the writer inserts row 2,900.

In 20 of 40 runs that insert succeeded, and so did the load. In the two such runs that we followed further, the writer's `COMMIT` then got `40001`, the row existed once, and the members agreed. `a630f14d` lists this among its known defects.

**Cause.** The load had listed the row, so it no longer yielded. The writer had the table open, so the table's lock did not keep it out. Only the trial's own copy of the row could stop it, and the trial had not come that far.

**Fix.** A grant of rows waits while an open job reserves their table as a whole (`locks/src/screener.rs`), as it does for a row that is reserved by itself.
`SKIP LOCKED` and `NOWAIT` wait too, as for a coarse fold. To skip would call every row of the table taken.

**Test.** `faults::open_jobs::a_writer_waits_for_a_listed_row_that_the_trial_has_yet_to_write`. It holds the trial before its first row, so one member is enough.

**Cost.** A transaction that had such a table open now waits for the load at its next row there, whichever that is. Its `COMMIT` waited already. Each grant looks through the open jobs, of which there are usually none.
Like any grant, it passes a job that waits for a reader.
