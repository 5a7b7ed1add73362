# Unsteady tests

At `0e0450ca`, four whole runs in a row each failed one test of 1,797, and never the same one. With that many tests, one that fails once in fifty is
no rarity. So the whole suite was run again and again, beside compilers and other groups, and each failure was followed to its cause.
Retries were never an option: one of those four failures was a real bug.

| Test | Cause | Mend |
|---|---|---|
| `a_change_waits_for_a_reader_elsewhere_while_other_tables_are_written` | The test. The writer's `40001` comes at its `INSERT` if its member has already heard of the reservation, and else at its `COMMIT`. It failed 9 of 60. | It accepts either, and passed 60 of 60. |
| `a_hung_postgres_is_reported_and_then_replaced` | Most likely the test, which asked whether `/proc/PID` exists. Forty groups go through 32,768 ids quickly, threads included, and the log showed the old PostgreSQL gone a second before. Seen once, and not reproduced. | Tests know a process by its id and start time, and send no signal to one that has exited. |
| `a_change_that_locks_a_busy_table_unexpectedly_gets_through_and_fails_no_commit` | The system, most likely: it starved once for two minutes, and not in 53 further runs. A change remembered a table that it had not guessed only once it asked the group for it, and a sale could roll it back before that. With 400 more tables to change, it starved in two runs of two. | It also remembers its locks when it is canceled. The slow change is a test of its own. |

**We expected load to bring out more.** Six whole runs at load averages of about 90 to 165 showed no unsteady test. Two of them failed one unit test that a commit had plainly broken.
The starved change above showed in a run of its module alone.
