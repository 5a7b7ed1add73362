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

## Making appliers late on purpose

Load alone is a poor way to find a test's races: it slows the test as much as the member that it races. Most of them assume that a member has applied a commit which another has acknowledged.
So the suite of the work that was set aside was run on a build whose appliers sleep for 20 to 50 ms in `position::store`, before some commits. These of its findings apply here:

| Test | Cause | Mend |
|---|---|---|
| `a_member_with_a_full_disk_stops_serving_and_returns_once_there_is_room` | The test. A writer on the full member can be the first to need a page, and gets `53100` as on PostgreSQL. | That error is allowed on that member alone, and such a transaction must not have committed. |
| `a_concurrent_build_that_crashes_postgresql_is_given_up_and_the_group_comes_back` | The test. A crash that comes before the member has connected is logged as a failed start, and was not counted. | It counts the signal. |
| `all_members_count_as_one_and_no_reading_is_behind` | The test. Its optimistic group has `interlock.consistency = auto`, under which a read does not wait for its member. It failed 10 of 24. | That half reads synchronized. The default half asks for nothing, as before. |
| `maintenance_beside_steady_sales_fails_no_commit` | [The system](bugs/sale-cancels-a-vacuum-of-the-catalogs.md). | The test is unchanged. |
| `a_replayed_statement_cannot_become_the_superuser` | [The system](bugs/job-deadlocks-with-maintenance.md). | The test is unchanged. |

`an_index_that_looks_names_up_is_finished_by_the_statement_that_relies_on_it` failed there in a step that it does not have here: a `REINDEX` on a second member, where a snapshot still kept a deleted row. PostgreSQL indexes such a row too.

## The round of bug fixes

| Test | Cause | Mend |
|---|---|---|
| `a_holder_outlasts_a_leader_that_dies` | [The system](bugs/member-stays-online-while-postgres-shuts-down.md), after [a signal from an unknown sender](bugs/signal-reaches-a-reused-process-id.md). | The test is unchanged. |
| `a_member_that_loses_its_trial_at_the_last_moment_goes_on_applying_sales` | The test, by reading. Its job was slow only after a restart of PostgreSQL. A member that noticed its lost trial before it had read the commit tried the job again without one. | A file on that member makes the job slow, in either order. |
| `a_check_meets_a_row_that_an_applier_has_half_written` | The test. In 1 of 30 runs its check waited for the deputy, which still held the table that had just been made anew. The deputy lets go after a barrier, and that waited for the applier which the test had stopped. | It stops the applier only once the deputy has let go. |
| A run of `interlock verify` that met an unexpected `08007` | [The system](bugs/reader-shares-an-unknown-outcome.md), most likely. | The checker is unchanged. |
| `a_member_that_lacks_a_file_names_it_…`, `a_copy_from_the_same_run_is_a_suspect_…` (K102) | A saturated disk, most likely. Both start PostgreSQL many times after a crash, and it then flushes its 981 files one by one. With 0, 15 and 50 ms added to each flush, a start took 2, 18 and 55 s. The failures had starts of 16 s and of a minute. | None. The first keeps its data in memory. The second can still fail if flushes take tens of milliseconds. `syncfs` would wait for every other program's writes instead. |
| The three of the first table (K101) | No more is known. Each passed 30 of 30 at a load average of over 200. | None. |
| `a_group_survives_random_statements_in_a_mixture_of_modes` | [The system](bugs/chain-in-a-do-block-closes-the-session.md). | The test is unchanged. |
| `under_conflicts_and_cancels_a_transaction_commits_exactly_if_it_got_no_error` | Its random scripts go on behind a `COMMIT AND CHAIN` that has lost, and [a mend](bugs/lost-chain-begins-no-block.md) closed such sessions. It failed 11 of 30. | Such a session is now left in a failed block. The test is unchanged. |

## A backfill that locked out of order

`a_primary_key_is_moved_to_a_wider_column_under_load` gave a writer `40P01` in one whole run. Its backfill locked five rows in the heap's order, and the writers lock by id. That deadlocks on PostgreSQL too, and was hidden
while a statement that arrived whole took no locks. The backfill now locks by id. No assertion has changed.

## After format 9 was opened

The tests that run writers side by side were searched for other statements on several rows. None can deadlock unexpectedly: their rivals lock one row each, or the test allows `40P01`.

| Test | Cause | Mend |
|---|---|---|
| `the_promises_hold_under_faults_in_the_default_mode`, once in eight runs of its module | [The system](bugs/missed-job-deadlocks-with-a-waiter.md). | The test is unchanged. |
| `the_second_to_want_a_name_waits_and_goes_by_the_result`, 1 of 30 before it was added | The test. On its holder's member, the second can wait in the catalog's index, and get `23505` as on PostgreSQL. | It accepts that there. |

Whole runs of a clean clone, with 16 threads at load averages of 170 to 200. Each took about 24 minutes.

| Commit | Result |
|---|---|
| `101aaba1` | Passed |
| `85b99e0e` | Passed. A second run was stopped after 2 minutes for a newer commit, with no failure until then. |
| `c8069f58` | Passed |
| `86c0e233` | Passed |
| `e799b89d` | Stopped after 10 minutes to make room for CI, with no failure until then. |

## A donor that woke too soon

`a_member_that_is_behind_the_log_and_has_the_last_database_says_how_to_go_on_from_it` failed once at `bbb59912`. It let the donors' PostgreSQL run again just before it killed member 3. The log shows that member 3 began a transfer in between,
and so had no database to go on from. The test now kills it first. Its assertions are the same.

## After `ebcbdf90`

| Test | Cause | Mend |
|---|---|---|
| `constraints_locks_schema_changes_and_a_restore_hold_under_faults` | [The system](bugs/table-lock-deadlocks-behind-autovacuum.md). | The test is unchanged. |
| `a_lone_survivor_goes_on_only_when_told_to` | The test. It gave up the ports of the two members that it killed, and something else answered on one. Since `357d7f45`, `recover` takes only silence for absence. | It keeps those ports, and so does the one other test that did so. Their assertions are the same. |
| `two_groups_with_different_settings_answer_as_plain_postgresql_does`, in each of three runs | [A mend](bugs/cancel-at-a-commit-follows-its-tag.md) at first withdrew a tag that PostgreSQL sends. | The test is unchanged. |
| `a_member_with_a_full_disk_stops_serving_and_returns_once_there_is_room` | The test. Since `be4a1508` the log can be the first to find the disk full. The status then says so while the member is not yet `stopped`, and the test asked `/health` too soon. | In that case it demands that the member leaves service, has PostgreSQL meet the full disk, and asserts what it did before. A second test forces that order. |

Whole runs of a clean clone, with 41 threads at load averages of about 95 to 210. Their tests took 7 to 14 minutes. `make demo` passed at `ebcbdf90`.

| Commit | Result |
|---|---|
| `ebcbdf90` | The first test above failed. |
| `c7a7bd53`, `357d7f45` | Passed |
| `9a49d50d` | The second failed. |
| `4cc06f6c` | Passed |
| `27928fea`, by `.ci/run` | The third failed. |
| `33c9551d`, twice | The third failed both times, and the fourth once. |
| `2b2115ab`, `2f0ca608`, `7b098987`, `371bf046` | Passed |

## After `7ce0a2f1`

Whole runs of a clean clone, with 41 threads at load averages of about 85 to 185.

| Commit | Result |
|---|---|
| `7ce0a2f1`, `c3616d4c`, `322ad2ce`, `b5db332c` twice, `f5f17ce8` | Passed |
| `99f0bd7c`, four times | Two passed. Two failed `no_mix_of_schema_changes_and_writes_stops_a_member`. |
| `8c7e014b`, `1cb1424f`, `ab849ce2` | Passed |

**That is a hang of the system, and we did not find its cause.** With no fault, five and seven of nine clients got no answer for two minutes. A fence stood until they left.
At `037ad76c` the test passed 40 of 40 runs, one at a time. With twenty at once beside a whole run, 16 of 243 failed. No older build was tried in that way, and no hung group's waits were seen.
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
| `a_weak_lock_by_name_does_not_date_back_the_locks_that_follow_it` | The test, by reading. At REPEATABLE READ its insert can begin before its member has applied the index build, and a row that has waited for its partition [loses by design](locks-for-schema-claims.md). | It waits for that member. |

That first setting found little more, so we went on with 50 ms before every second schema change, and 20 ms before other commits at most every 100 ms.

| Test | Cause | Mend |
|---|---|---|
| `all_members_count_as_one_and_no_reading_is_behind` | The test. Its optimistic group has `interlock.consistency = auto`, under which a read does not wait for its member. It failed 10 of 24. | That half reads synchronized. The default half asks for nothing, as before. |
| `maintenance_beside_steady_sales_fails_no_commit` | By reading: a `VACUUM FULL` of the whole database held a catalog that an applier needed, and the applier wins by design. Seen once. | That one statement is sent again after that one error, so the test asks less of it than before. Still no sale's `COMMIT` may fail. |
| `a_replayed_statement_cannot_become_the_superuser` | The system, by reading. A `TRUNCATE` got `40P01` just after a concurrent index build. The maintenance worker had the table and waited for the deputy, whose lock the job then borrowed. Seen once, and not forced. | The deputy lets such a waiter pass, and the job can then cancel it. |

## After the merge

**`ddl::bystanders::a_batch_that_keeps_losing_gets_through_and_fails_no_commit` was unsteady, and [is mended](bugs/writers-slip-into-a-closed-table.md).** Both sellers got `40P01` where it allows only `40001`, in 4 of about 390 runs on an overloaded machine. No whole run has shown it.

The cycle is true: each seller holds the table and waits for one of the batch's rows, and the batch's `LOCK` waits for them. Forcing that order gives the same error, and PostgreSQL has that cycle too.
The question is how the sellers got into a table that the member had closed for the batch.

- The first guess was that the batch had won a try by luck, and so never had the table. That was wrong: with both losses forced, it failed in 1 of 119 and 1 of 53 runs.
- A trace showed the third try taking 2.3 s, where it takes 0.1 s. Either the closing expired after its two seconds, or the sellers slipped in when the member gave its lock up for the batch's own (`Guests::host_in_the_way_of`), and the time went on finding the deadlock.
  The second is likelier, since both sellers get in at once. The next step is to hold the deputy at that hand-over. `a630f14d` was not run.

**`operations::container::the_entry_script_forms_a_group_once_and_then_restarts_it` failed in CI at `498a427d`.** The test assumed an order. It stopped the group as soon as all three members had served a client, but a member serves while it is
still a learner. The third had been online for 170 ms, and was not yet a voter. So the group was [short of its size](../docs/operations.md#the-groups-size) when all restarted without their witnesses, and rightly waited for `interlock vouch`.
The test now waits until each member has logged three voters. Its assertions are unchanged.

## With lanes on

`sales_go_on_if_a_member_dies_while_an_open_load_fills_anothers_log` failed in the first whole run, at a load average of about 140. Lanes had no part in it. It stops member 2's appliers, and waits until 100 MB of a load are logged.
That took over five seconds. Member 2 began to lag, the leader resigned, and the log stopped growing. Either ends a load by design, though the test did not show the load's error.
Member 2 may now be ten minutes behind, and a load that fails before it is logged is staged again. What follows the staging is unchanged.

## Ten failures in one run of CI

`f4f4dea6` passed two whole runs here, and then failed ten tests in CI. Only four of their messages were kept.

| Tests | Cause | Mend |
|---|---|---|
| Four of `data::large`, and most likely four of `interleavings` and one of `faults::damaged_databases` | Overload. They have priority, so 41 of the heaviest tests began together, beside two compilers. Tests that take 10 s took over 120. Members stood still for seconds, lost their quorum, and rightly gave `40001` and `08007`. This virtual machine can also lose a third of its time to its host. | Everything is compiled first. 21 tests run at once on 32 cores, and a heavy one counts as three. No limit has changed. |
| `any_conversation_gets_the_replies_that_plain_postgresql_gives` | [The system](bugs/later-statement-misses-a-new-name.md). It failed 4 of 16 runs on a busy machine, and none of 19 after the mend. | The test is unchanged. |

Linux gives each session an equal share of the cores, and every process of PostgreSQL begins a session. So all threads of a member together weigh as much as one backend, and a member is the first to starve.

We then ran the old build's suite at a load of 40 to 110, and three times the 130 tests that have threads or random input, crowded on eight cores. None failed. A run in lanes at a load of 150 showed one more:

| Test | Cause | Mend |
|---|---|---|
| `riders_that_take_locks_get_the_replies_that_they_would_have_got_alone` | The test. A transaction that is run again after over a second gets a notice, as the manual says, and the test compares every reply. | The raw client leaves out that one notice, for all tests. A unit test and `ddl::objects` demand it where it is due. |

**A wrong turn.** At first the recorded histories counted as three tests each, within their test group. nextest 0.9.143 then ended without having run those 18.

Whole runs of `.ci/run` on clean clones, with 21 threads. They overlapped, at load averages of 50 to 125.

| Commit | Tests | Their time |
|---|---|---|
| `4a9e7ea0` | All 2,826 passed, and 679 in lanes | 19 and 6 minutes |
| `ef39938e` | All 2,899 passed | 18 minutes |
