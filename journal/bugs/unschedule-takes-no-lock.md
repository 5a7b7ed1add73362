# A rival fails the `COMMIT` of `cron.unschedule()`

**State:** mended

**Found by** the independent check of `13201e79`.

**How it showed.** A change of the same job through another member did not wait, and the `COMMIT` after `cron.unschedule()` got `40001`. In a debug build the audit of claims failed every call.

**Cause.** pg_cron deletes the row with `simple_heap_delete`, which passes none of the heap's methods that take the group's locks.

**Fix.** The call is led through a wrapper, which first runs `SELECT ... FOR UPDATE` on the job's row as the table's owner. If pg_cron's newer snapshot finds a row that this did not, the statement gets `40001`.

**Test.** `ddl::pg_cron::unscheduling_a_job_and_changing_it_wait_for_each_other`.

**Cost.** One query for each call.
