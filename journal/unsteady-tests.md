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

## A restart that started nothing

`a_transfer_outlives_two_donors_and_its_own_crash` failed once in a whole run. The member that it had killed and restarted was down, and its log had no new line. A restart leaves a running member alone,
and a dead process counted as running unless `/proc` gave it exactly one thread. While it is being reaped it has none: a loop that watched 20,000 processes end read that 3,608 times.
So a process could be gone, and then seem alive for a moment. That is mended. It is the likely cause, but the test's failure was not reproduced.

## A test that paused the relays it waited for

`steps_that_share_a_turn_still_lose_to_a_concurrent_writer_of_another_row` made every fourth transaction lose, and waited for 50 to commit behind another in a [relay](relays.md). Relays that keep failing
pause for up to a minute, by design, so it once gave up after two minutes. Of 43 runs, 30 at a time, about half had not ended when we stopped them.

Changing the statement's shape every four seconds was not enough: ten runs still took over 25 s. Now every tenth loses too, and the test waits for 125 followers, which keeps the product of the two, and for 30 losses.
104 runs each took 4 to 11 s.

## Making appliers late on purpose

At `00249686` five of six whole runs failed, each on another test of 2,121. Load alone is a poor way to find such tests: it slows the test as much as the member that it races.
Most of them assume that a member has applied a commit which another has acknowledged. So we ran the suite on a build whose appliers sleep for 40 ms in `position::store`, before one commit in five and at most every 400 ms.

| Test | Cause | Mend |
|---|---|---|
| `a_composite_value_in_flight_loses_only_to_a_change_that_could_reach_it` | The test. It rehearses lost locks, so nothing makes its `COMMIT` wait for a rename, and a value that is spelled by the old name rightly loses. It had failed once in all our runs, and failed 7 of 20 with late appliers. | It waits for the writer's member. Its two neighbours, which keep their locks, passed 20 of 20 unchanged. |
| `a_member_with_a_full_disk_stops_serving_and_returns_once_there_is_room` | The test. A writer on the full member can be the first to need a page, and gets `53100` as on PostgreSQL. | That error is allowed on that member alone, and such a transaction must not have committed. |
| `a_concurrent_build_that_crashes_postgresql_is_given_up_and_the_group_comes_back` | The test. A crash that comes before the member has connected is logged as a failed start, and was not counted. | It counts the signal. |
| `a_lone_survivor_fails_its_status_and_can_be_backed_up_if_that_is_asked_for` | The system. `status` answered from a listing up to 200 ms old, so it could show dead members as online and exit with success. It failed 2 of 5. | A caller waits for the next visit to the members. Visits are as rare as before, and the test is unchanged. |
| `an_index_that_looks_names_up_is_finished_by_the_statement_that_relies_on_it` | The test. It waited until no snapshot kept a deleted row on one member, and then built the index on another. | It waits there too, and takes no other error than that row's. |
| `a_weak_lock_by_name_does_not_date_back_the_locks_that_follow_it` | The test, by reading. At REPEATABLE READ its insert can begin before its member has applied the index build, and a row that has waited for its partition [loses by design](locks-for-schema-claims.md#partitions). | It waits for that member. |

That first setting found little more, so we went on with 50 ms before every second schema change, and 20 ms before other commits at most every 100 ms.

| Test | Cause | Mend |
|---|---|---|
| `all_members_count_as_one_and_no_reading_is_behind` | The test. Its optimistic group has `interlock.consistency = auto`, under which a read does not wait for its member. It failed 10 of 24. | That half reads synchronized. The default half asks for nothing, as before. |
| `maintenance_beside_steady_sales_fails_no_commit` | By reading: a `VACUUM FULL` of the whole database held a catalog that an applier needed, and the applier wins by design. Seen once. | That one statement is sent again after that one error, so the test asks less of it than before. Still no sale's `COMMIT` may fail. |
| `a_replayed_statement_cannot_become_the_superuser` | The system, by reading. A `TRUNCATE` got `40P01` just after a concurrent index build. The maintenance worker had the table and waited for the deputy, whose lock the job then borrowed. Seen once, and not forced. | The deputy lets such a waiter pass, and the job can then cancel it. |
