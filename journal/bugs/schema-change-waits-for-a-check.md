# A schema change during `interlock check` stopped sales until the slowest member had read everything

**State:** mended

**Scripts:** `schema-change-during-a-check-stops-sales.py`

**How it showed.** The change waited for the check, with its table reserved.

**Cause.** A check locks every table, and schema changes take it for a client's reader, for which they wait.

**Fix.** A second connection looks ten times a second whether anybody waits for the check, and then ends its backend. It does so too when the check is given up,
which used to keep the locks until the present table was read.

**Test.** `faults::recovery::a_schema_change_ends_a_check_and_does_not_wait_for_it`.

**Cost.** One more backend during a check. `LOCK TABLE` and the like now end a check too.

**Independent attack.** The script passes. Checks ran in a loop beside rewrites, renames, `TRUNCATE`, `DROP` and `VACUUM FULL`, and none reported a false difference. In the other order, [the check waited for the change](check-waits-for-a-job.md), which is mended.
