# Tests that changed when the lane came on

A second reader compared each test that changed after `498a427d` with its earlier form, and some older ones with `a630f14d`. That reader ran nothing.

| Test | Change | Verdict |
|---|---|---|
| `bystanders::a_batch_that_keeps_losing_gets_through_and_fails_no_commit` | Its `LOCK seat; TABLE seat` half became a staged test | **Slightly weaker.** The new test forces the order, but ignores every error of a round that takes over 2 s. No `LOCK` runs beside free sellers any more. |
| `pages::a_scan_that_waits_or_stops_holds_only_the_rows_before` | Split in `lock_batches` | **Weaker.** `LIMIT` and the cursor are no longer tried with `interlock.locking`. No waiting `SELECT ... FOR UPDATE` meets a holder that updates and commits. |
| `small_disks::sales_go_on_if_a_member_dies_while_an_open_load_fills_anothers_log` | A longer staleness, and the load is staged again | **Slightly weaker.** Any error of the load is retried, and an earlier try's bytes may count towards the 100 MB. |
| `rights::paths::a_build_for_another_owner_does_not_guess_at_that_owners_schema` | `fails_for_its_path` | **Slightly weaker.** It no longer checks the hint, even on 15. From 17 on it takes PostgreSQL's own errors. |
| `pools::sessions_that_sit_on_backends_cannot_keep_others_out` | Lanes are off | The same assertions. It no longer runs under default settings. |
| The other three of `pages` | Moved to `lock_batches` | As strict or stricter: under 20 requests, where it allowed 1,000 waits. |
| `hot_rows::no_transaction_that_takes_locks_rides_in_a_convoy` | Only sessions that are optimistic in name | The rule has changed, and `locking_convoys` tests the new one. |
| Three `steps_that_share_a_turn_...`, and the unit tests of relays | Deleted with relays | Fine. |
| `feed::protocol::a_replication_connection_changes_no_data` | It may write through the group | The rule has changed. It still checks rights, the applier's flag and identical members. |
| `archive::a_restore_that_is_refused_or_killed_can_be_repeated` | The forged record moved to `feed::messages` | As strict: that searches the WAL itself. |
| `open::gateway::a_row_is_free_once_a_member_that_is_cut_off_has_rolled_back` | Mended, and now in `clients::losers` | It takes any error but `55P03`, so it shows that no row is found locked, and not that one is free at once. |
| One each of `open::schema` and `open::unnoticed` | Narrowed to what is still open | Fine. The mended truncation's test deletes through the group, where the open one went behind its back. |
| `lane_rules::a_deferred_check_is_still_pending_after_a_fallback` | A read enters the lane first | As strict. Such a write no longer runs in a lane. |
| `clocks`, `lane`, `lane_backend`, `lane_bypasses`, `riders_get_the_replies_...`, `damaged_databases`, `reads` | Parameters and shared helpers | As strict. |
| `lane_locks`, `feed::formats`, `moving_in`, `a_command_that_fails_...`, `container`, `systemd_hears_...` | More cases, or a wait | Stricter. |
| `interlock verify` | Has `crowd` | Its default workloads are the same seven. |
| Unit tests of `pool` (the victim), `slow_leader` (15 ms) and `recorder` (the order) | They follow changed rules | As exact as before. |
| Unit tests of `changes`, `lsn`, `escalation`, `challenges`, `schedule` and `conversation` | Signatures | As strict. |
| `supervision`, since `a630f14d` | Its script ends only the real start | Stricter staging, and the same assertions. |
| The rest of `rights::paths`, since `a630f14d` | A `ROLLBACK`, one more case, and a function for 17 | As strict. |
| `a_large_schema_change_that_fails_only_at_its_commit_is_voided_and_saved_whole` | A lost table lock holds the trial | The same assertions. |
| `operations::day_two` | Not in `a630f14d` | The log's test is stricter. The lone survivor's status now succeeds, by the merge's choice. Two tests were dropped for twins in `state_transfer` and `stalls`. |
| `transactions::optimistic` | Not in `a630f14d` | As strict. It pins its backend by an advisory lock, and still asserts that no lane served that. |

The lost cases of `pages` and the hint of `rights::paths` have been put back since. So has the rest:

| Test | Now |
|---|---|
| `bystanders::a_batch_that_keeps_losing_...` | It runs `LOCK` beside free sellers again. They may get `40P01` there, as on PostgreSQL, and no `COMMIT` of theirs may fail. The staged test allows a late round only `40001` and `40P01`. |
| `small_disks::sales_go_on_if_a_member_dies_...` | Each try has a new group, and is repeated only after a new term or a member that was cut off. |
| `losers::no_row_is_found_locked_...` | It takes only the row, its own `57014`, or the errors of a leader without a quorum. |

## Orders that were assumed

The same reader looked for tests that could fail by chance. None had.

| Test | Why | Mend |
|---|---|---|
| `feed::histories::a_transaction_that_was_open_when_the_first_slot_was_made_comes_whole` | Its writer's member had about 200 ms to apply the slot. | It waits for that member. |
| Two tests that a lane draws without gaps | A lane that takes over 100 ms loses its statement, and [the values that it has drawn](bugs/slow-lane-skips-a-value.md). | The product. The tests are unchanged. |
| Five older tests that expect one value of `nextval` | The same, with lanes forced. | The product. The tests are as they were. |
| `feed::random` | It drew a new seed in each run. | Its three tests have the seeds 1, 2 and 3, so a run tries as many transactions as it did. The subscribers' options no longer depend on how often a lane turned a statement away. `INTERLOCK_SEED` names another seed. The seeds 4 to 15 found no difference in any of the three. |
| A test of convoys with a `lock_timeout` of 10 ms | [A bug of the lane](bugs/lane-times-out-on-a-free-row.md). | The product. |

One whole run failed once, because a member's port was taken. A script with fixed ports was running beside the suite, in the range that had that port. We infer that it was the cause.

## A leader that hands over by chance

A new leader starts each counter above its ceiling, so it skips values of any sequence that was drawn from several times within a quarter of a second. Some 70 files of tests use sequences,
and any test that expects an exact value after such draws can fail so. Three rules hand over by timing alone: a leader that answers late, one that is further from a majority than another, and one whose disk trails by 30 ms.
A busy machine can meet each.

| Option | |
|---|---|
| A test notices the change, and allows a gap or starts again | It is weaker, and each test needs it. |
| The old leader lowers its ceilings, and members draw from the new one only after that | It would help users too. But it needs a new message, delays draws after every failover, and still skips a batch that a statement holds just then. Not built. |
| **Groups of tests keep a slow leader** | Chosen. `replication.keeps_slow_leader` turns off those three rules, and the harness sets it for all tests but those of faults, which try the rules. No assertion changes. |

A leader that stands still for half a second is still replaced, and that still skips values.
