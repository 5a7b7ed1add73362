# Forcing tests into lanes

A text enters a lane only if it is prepared, has parameters or was just seen. Most tests send none of those, so the suite passed while lanes sold a seat twice.

| Option | Verdict |
|---|---|
| Tell each story again in a way that lanes take | Kept for the known bugs. It finds none that nobody has thought of. |
| Have the harness prepare every statement | It would change what the tests of the protocol send, and the predictor would still keep them out. |
| A variable that the gateway reads | A setting is shown, documented and checked like any other, and scripts can pass it to `dev up`. |
| **`clients.force_lanes`** | Chosen. It lifts only the two guesses about what pays. The limits on the pool and on time still hold. |

A switch that did nothing would pass too. So each group adds its count of statements in lanes to a tally, and `scripts/test-lanes` fails unless most groups have one. About two thirds do.

## What it found

Of about 1,300 tests of transactions, schema changes, data and clients, these failed when forced.

| Tests | Cause |
|---|---|
| Four that turn `interlock.yield_to_locks` off, among them the test of a foreign key that hung | [The lane](bugs/lane-yields-when-told-not-to.md) |
| `a_caught_refusal_of_a_member_that_was_cut_off_fails_the_commit` | [The gateway](bugs/lane-block-is-refused-on-a-cut-off-member.md) |
| `a_library_is_refused_a_draw_in_a_hook_or_for_another_library` | [The lane](bugs/lane-lets-a-hook-draw.md) |
| `a_block_that_rides_dates_from_its_begin`, `a_locking_query_that_has_waited_holds_no_row_that_postgresql_would_not` | Known bugs of the lane, since mended |
| `sessions_that_sit_on_backends_cannot_keep_others_out` | The test counts the backends of idle writers, which have none in a lane. It turns lanes off. |
| `work_that_always_falls_back_stops_asking_the_lane` | It tests the predictor, so it turns the switch off. |

`make test` forces only the tests of transactions and locks. Forcing all would double its time.

## Runs

All were of debug builds, on a machine with load averages of 100 to 230.

| Run | Build | Result |
|---|---|---|
| The whole suite, lanes on and not forced | `498a427d` | 5 of 2,644 failed: three of the table above, an optimistic loser that [learned too late](bugs/lane-tells-an-optimistic-loser-late.md), and [an unsteady test](unsteady-tests.md#with-lanes-on). |
| 660 tests of faults, operations, rights, the feed and the tools, forced | `11f380fb`, with the first three mends | Passed. Small disks and rolling upgrades were left out. |
| 7,535 interleavings of two programs against PostgreSQL's outcomes, forced | The same | None wrong or hung. Lanes answered 24,264 statements. |
| 3,621 of them with `interlock.locking` | The same | None wrong or hung, and 11,204 statements |
| 17 drivers in four modes, under faults, forced | The same | No wrong answer. Each mode entered lanes. |
| The 620 tests that `make test` forces | `740e5c1c` | Passed. Two thirds of the groups entered a lane. |
