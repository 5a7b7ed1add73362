# Two schema changes and two readers waited for ever, and both tables were closed

**State:** mended

**Scripts:** `two-schema-changes-deadlock-unseen-and-stop-sales.py`, and the second half of `deadlock-of-jobs-outlasts-its-clients.py`

**How it showed.** Each change waited for a reader on one member, and held its table on the other, where the second reader then asked for it. Nobody could use either table.

**Cause.** The search for deadlocks began only at waits in the group's lock table, and ran only while there was one. Every wait of this cycle is within some PostgreSQL.

**Fix.** Members are asked for their waits while any job is open. A job is in a cycle if one of its workers waits for somebody from whom the job can be reached again. After 2 s of that,
one job is aborted with `40P01`. The delay passes over the waits among trials that members end by themselves.

**Test.** `ddl::jobs::a_deadlock_of_two_jobs_with_two_readers_is_found`.

**Cost.** One small query on each member every 400 ms while a job is open, and one more message between members. One PostgreSQL would let all four commit, by reordering its queues.
Here one change must be sent again, because its trial already holds the table on some member.

**Independent attack.** Two faults were found, and mended.

- Two `DROP INDEX CONCURRENTLY` and two readers still waited for ever. The victim was named by its transaction's locks, which a concurrent step does not carry. It is now named by its `Running` key.
  Test: `ddl::jobs::a_deadlock_of_two_concurrent_changes_with_two_readers_is_found`.
- By reading: a job that only waited for the end of another shared that one's workers in the graph, and so could get `40P01` in its place. Such a wait is now an edge of its own kind.
  Test: `a_job_that_waits_behind_a_deadlock_is_not_its_victim` in the lock manager, which needs that new kind and so was not run without it.

A cycle of one concurrent step and one `ALTER TABLE` was found as it was. Both changes alter the messages between members.

**Judgement of `d87525c`.** The test now lets a reader fail with `40001`. That is looser, but right: `ANALYZE` locks as a writer does, and a schema change may roll a writer back.
It still demands `40P01` of a change, an answer to all four, and identical members. It passed 8 runs of 8 on busy cores.
