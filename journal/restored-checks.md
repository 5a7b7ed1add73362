# Checks that got their strictness back

Each row was weaker than it had been, or than it should be. A second reader judged the changes as strict or stricter, but for three small losses, which were then mended: a more patient replay
of the interleavings excused more, the audit's new clients counted for the progress of the old, and a timed checkpoint could make a staged power cut prove nothing.

| What was weak | Now |
|---|---|
| A sale beside a load that reserves its table had lost its old order. | That order is a test of its own, as it was. |
| A large transaction that moves a recent row ran only with locking. | It runs in both modes. |
| The random pipelines sent `ROLLBACK` after a failed chain. | That had already been taken out. |
| Seven tests of schema changes drop the group's locks. | `ddl::rivals` tells six of them with the locks: the rival must wait, and the holder must commit. That found [a bug](bugs/made-up-name-steps-around-an-open-one.md). The concurrent index whose rows cannot be sent has no twin. |
| `dev stop` follows SIGTERM with SIGINT. | Two tests send SIGTERM alone: under load, and to a member whose client never ends its transaction. |
| K95 to K98 | By reading, they were settled: the `REINDEX` through another member, the untouched row and the late writer are back, and no failed write is excused. |
| K99, stubborn backends and jobs without a twin in the default mode | `faults::open_jobs` has all four jobs. `faults::stubborn_holders` has holders on all members, on a majority, and one that its member gets rid of. The backend that spins has no twin. |
| K99, expected failures that became narrower tests | The old memory and the overwritten file were open again. So now are two snapshots of a group that has outgrown its size. The lone founder's case has the same cause, and no test. |
| K100 | [Below](#checkpoints) |
| K103 | Settled. The tests fail without a mount, and `scripts/test` says so if it skips them. |
| K104 | [Below](#errors-need-a-cause) |
| K105, `tools/audit` | 33 clients ask for nothing. Their reads must be current, and no rival may fail their `COMMIT` between faults. One whole run passed, with 133,929 transactions, and all 40 planted lies were noticed. |

## Checkpoints

Groups in tests make checkpoints as members ship. About twenty set-ups keep five minutes, since they stage damage or a power cut between checkpoints of their own.

Most tests end before their first timed checkpoint, so the setting alone proves little. The tests of `faults` and `open` were therefore run once with a checkpoint every second, by a library that
set PostgreSQL's variable below its limit. That showed no bug. Four failed because parallel workers refuse the value.

## Errors need a cause

`interlock verify` [asks what explains](../tools/verify/README.md#what-explains-an-error) each `40001`, `25006`, `53000` and `57P03`. Fifteen runs without faults, in all modes, had a rival
or a question for each `40001`, also with the excuse of a stall taken away.

**Still tolerant.** A member steps aside if its ticks are often 15 ms late, so a busy machine explains nearly any refusal. The tests still pass `--pause-max=60`, and those of `bench` `--any-speed`:
anything less would assert a speed.

The interleavings now ask the group who is blocked. A run is excused only for a wait that the group did not confirm, and that takes 500 ms where it took 100. At a load average of about 170,
only the migrations had such runs, a tenth of theirs.

## After `ebcbdf90`

Each of these tests then passed 30 runs of 30, at load averages of 125 to 240. None showed a bug.

| What was weak | Now |
|---|---|
| One fault that a test inflicted by hand made its whole `Ordeal` count as a fault, which explained any conflict or refusal. | A fault counts from its start until all members commit and are online again. Most of these tests spend most of their time within one. |
| Three tests of knex's `COMMIT` passed with a failed commit if the lock manager had moved. | They pass only with a commit. No setting keeps a busy machine from moving the manager, so in that case alone the story is staged on a new group. The two that see the error demand `40001`. The manager spoiled none of the 90 runs. |
| The test of a plan that is older than a partition would have passed idly once its backlog had drained. | Its backlog outlasts the test's patience. It asserts that the plan came first, and that the reader waits. |
| Three more tests of power cuts that make no copy could meet a timed checkpoint. | They have none, as before `c8069f58`. |

## After `7ce0a2f1`

One who wrote none of these tests judged them.

| In doubt | Verdict |
|---|---|
| Five tests of knex's `COMMIT` stage their story again if the lock manager has moved. | **Too loose.** They did so for two minutes, which would hide a story that moves the manager by itself. A second move now fails them. One new staging remains, since a `40001` under a new manager is right, and no setting pins the manager. None of 100 runs needed it, at a load average of 120. |
| `be4a1508` reversed the test that a short log fails a load. | **As strict.** The old test demanded [a bug](bugs/one-short-log-fails-every-load.md). Its `53100` is still demanded where the load needs that member, and all members must end identical. That the short member leaves service is a recorded cost. |
| The test of a full disk accepts 200 from `/health` while only the log is full. | **Looser, and the system is at fault.** The member must still leave service. But it was `stopped` before `be4a1508`, and the test now has to make PostgreSQL meet the full disk. |

Fourteen names of tests at `b3742c03` have gone.

| Test | What became of it |
|---|---|
| `a_barrier_covers_only_…`, `only_a_transaction_that_can_be_run_again_…` | Renamed and stricter: they demand a barrier and locks in more cases. |
| `a_cursor_that_is_run_again_…` | Renamed. It demands one answer, where it allowed `40001`. |
| `a_writer_loses_its_commit_to_…`, `news_of_the_catalog_while_…` | Expected failures whose bugs are mended. Tests in `ddl` demand success. |
| `a_small_transaction_gets_its_rows_…`, `more_rows_than_the_lock_table_holds_…` | Renamed and stricter: no lock may be refused. |
| `a_statement_that_has_stopped_locking_…` | None stops locking. Both halves are in `transactions::bulk`, with lowered thresholds. |
| `a_slow_whole_transaction_…`, `a_large_and_slow_whole_transaction_…` | They waited for screening to end, which the seller's own lock now prevents. The rest of both stories is kept. |
| `a_rider_that_has_waited_…`, `with_locking_convoys_run_…` | Only optimistic transactions ride, and a test demands that. The second keeps its other assertions. |
| `a_very_large_load_that_reads_…` | **Lost:** it had an earlier writer outlast a load that reserves its table. That is back in `transactions::bulk`, and now both must commit. |
| `asyncpg_gets_past_…` | Renamed. asyncpg must now get in. It may try more than twice, since the port closes a moment after the refusal. |

Since `99f0bd7c` a member whose log alone is full is `stopped`, and a new test demands that of `/health`.

The tests that changed from `c3616d4c` to `99f0bd7c` are as strict as before, or stricter. Four expected failures became tests that demand the right answer. This reader saw no later change.
