# The earlier reproductions, against the new default

**The problem.** 223 of 225 reproduction scripts passed at `de37ec2`. Since then the default has become READ COMMITTED with locks, strong table locks are held on every member,
process ids are group-wide, and more is refused. Each of those can bring an old bug back, and each can also make a script's set-up impossible, which looks the same from outside.
So someone who wrote none of those changes ran the scripts, and looked into every one that did not exit 0. A script that could not do its work never counts as a pass.

**How.** Debug builds, with data in memory, on four cores of a machine whose load average was 70 to 180. The first build was `4eeb40f9`. The second was `e2342126`, which added
whole transactions and table locks. **Later builds are only in [the last two sections](#at-101aaba1).** Where a script ran on both, the table has the second result.

## Totals

| Subject | Scripts | Pass as they stand |
|---|--:|--:|
| Commit replies | 17 | 6 |
| Divergence | 12 | 12 |
| Contention | 9 | 6 |
| Long work | 12 | 11 |
| Operations | 4 | 4 |
| Outages | 27 | 24 |
| Schema locks | 8 | 7 |
| Wrong answers | 23 | 18 |
| Hangs | 12 | 11 |
| Import | 6 | 6 |
| Lock holders | 8 | 8 |
| Logins | 6 | 5 |
| A new column beside sales | 1 | 1 |
| Read committed | 13 | 12 |
| Restores | 4 | 3 |
| Rights | 18 | 15 |
| Sessions | 8 | 5 |
| Slow members | 11 | 11 |
| Snapshots | 8 | 8 |
| Wrong by default | 13 | 12 |
| **All** | **220** | **185** |

**No script showed a wrong answer or lost data.** Of the 35 others, 1 met a small regression, 13 pass with optimistic writers, 15 need a copy, 5 fell to the load, and 1 is a known bug.
One of the 5 never gave a verdict. Five scripts on logins ran on the first build only.

**Not run:** the 12 scripts on disks and the 11 on recovery, which were run apart from this check; the 5 on day-two operations, the 8 on missing features and 7 of the 8 on new outages, which are later work;
and `one-dead-server-keeps-sales-stopped-after-a-power-cut.py`, which stays by decision.

## One regression

`lock-handed-to-second-connection-freezes-table.py` waits until `pg_locks` shows a `LOCK TABLE ... IN ACCESS SHARE MODE` that is queued behind a holder on its own member. At `e2342126` only
`interlock.locks` showed it, against what the manual says. A copy that asks that view passes, so the hang itself is not back. `81147181` has such a statement wait in PostgreSQL first. The script has yet to be run on it.

## Set-ups that need writers who do not wait

One thread writes a row through two connections, and so now waits for itself. Each of these passes unchanged once the database has `interlock.optimistic = on`:

- `commit-succeeds-after-an-ignored-deallocate.py`
- `django-confirms-a-sale-that-it-rolled-back.py`
- `empty-query-confirms-a-lost-write.py`
- `jdbc-commit-succeeds-after-autosave-caught-a-conflict.py`
- `jdbc-rollback-throws-with-autosave.py`
- `odbc-confirms-a-lost-sale.py`
- `perl-commits-a-payment-without-its-booking.py`
- `psycopg-is-stuck-after-a-savepoint-fails.py`
- `failed-commit-stays-open.py`
- `unique-collation-violated.py`
- `applier-queues-behind-clients.py`
- `slow-statements-disconnect-their-whole-role.py`, but see [what the passes hide](#what-the-passes-hide)

`restart-denies-a-commit.py` passes that way too, for another reason. It interrupts a `COMMIT` after 250 ms of a 700 ms flush, and by default that commit was not yet under way:
the first lock after a quiet time waits for one round of the log. The client was rightly told `57P01`. A longer pause, of 600 ms, did not help. A copy that makes one sale beforehand passes in the default mode.

## Set-ups that the new design rules out

Each has a copy that passes at `e2342126`. Only the set-up differs, unless the table says otherwise.

| Script | What stops it | The copy |
|---|---|---|
| `tenant-sees-another-tenants-rows.py`, `new-client-writes-to-the-table-of-an-old-statement.py`, `prepared-now-dates-from-another-client.py` | They tell by `pg_backend_pid()` that two clients shared a backend | Sets `interlock.local_ids` |
| `error-text-makes-a-member-discard-its-database.py` | It kills `pg_backend_pid()`. That hit nobody, since a client's pid is above any that Linux gives out | The same |
| `old-session-becomes-new-role.py`, `terminated-session-lives-on.py`, `uncaptured-write-commits-on-one-member.py` | The owner grants a predefined role | The superuser grants it |
| `row-that-names-a-dropped-table-cannot-be-deleted.py` | A primary key of type `regclass` | Has no key |
| `moving-hot-row-collapses.sh`, `table-fence-aborts-strangers.sh`, `healthy-member-calls-itself-lagging.sh` | They set `brisk_max`, which had no effect and is now refused | Leaves it out |
| `postgres-js-confirms-a-write-that-did-not-commit.py` | It needs a conflict at the commit, and a sale that starts on a member just cut off. The barrier now refuses that sale first | Optimistic, with `interlock.consistency = auto` |
| `implicit-row-locks.py` | The writer now waits for the holder, or yields to it | Lets either lose, and still fails if both commit. Passes by default and optimistic |
| `deadlock-of-jobs-outlasts-its-clients.py` | A schema change now waits for a reader before it opens its job | Sets `interlock.rehearse_lost_table_locks`. A second copy, without that, checks that sales go on beside the waiting statement and after the deadlock |
| `asyncpg-never-gets-past-a-member-that-is-cut-off.py` | **It fails, by decision:** 20 logins of 20 get `57P03`. A member [no longer closes its port](bugs/old-drivers-stop-at-a-refusal.md#the-port-stays-open) for asyncpg 0.27 | Uses the shipped load balancer, as the guide advises and the script's heading allows. All 20 must get in, where one was enough |

**Is a program that followed the manual of `de37ec2` broken without gain, or without an upgrade step?** We found none. The changelog has a step for process ids, predefined roles, `reg*` keys, `brisk_max`,
asyncpg and the default mode, and the old guide already asked for a load balancer in front of asyncpg 0.27. That one is the only step back: a program that ignored the advice, and tried its login again, used to get in.

## The load

| Script | What it did | What settled it |
|---|---|---|
| `row-lock-is-released-before-the-commit.sh` | 1 of 10 jobs "handed out twice" | It gives the first session 250 ms to log in and lock, and counts a second session that came first as a fault. A copy that waits for the lock: 0 of 40, on both builds |
| `cancel-is-lost-behind-a-load-balancer.sh` | 6 of 6 twice on the first build; on the second no verdict, and then 5 of 6 | It gives psql one second to log in. A copy that waits until the statement runs: 12 of 12 |
| `overload-denies-a-sale-that-asyncpg-has-committed.py` | Ran past a limit of 150 s that we had set | Passed in 239 s, within its usual 400 s |
| `backup-has-a-setval-without-its-rows.py` | The same, after 8 sound backups | Passed in 230 s on the first build, and in 75 s on the second |
| `load-starves-the-log.py` | "The sales were slow even before the load" | `de37ec2` said the same on those cores. **It has no verdict,** and needs a quiet machine |

The load is our reading of the first two, and the copies bear it out. They were not compared with `de37ec2`.

## Known before

`statements-wait-and-deadlock-where-postgres-would-not.py` fails as it did at `de37ec2`, in [its cases without a key](bugs/rows-without-a-key-wait-needlessly.md).

## What the passes hide

- **A known bug now reaches more clients.** `slow-statements-disconnect-their-whole-role.py` only asks that no bystander loses its connection. At `de37ec2` all 30 bystanders committed. Now 22 to 28 get `25006`, since
  [a statement that ignores interrupts](bugs/stubborn-statement-takes-its-member-out.md) holds up the applier, and their barrier waits for that. The cause is the default of `interlock.consistency` alone:
  with `auto` all 30 commit, and `de37ec2` with `synchronized` refuses 29.
- **A schema change that waits for a table lock stays queued after its client has closed the connection,** for the 10 s that we watched. Sales on all three members passed it.
- **A follower's `COMMIT` takes four round trips by default, and two if it is optimistic.** That is for one `INSERT` into a table without a key, with 63 ms for a round trip: 250 ms against 130. On the leader both take one.

## A wrong guess

Our first copy of the cancel script looked for the statement in one member's `pg_stat_activity`, and counted 2 of 6. That view shows a query only for the member's own clients, so the other four were never sent a cancel.

## At `101aaba1`

An independent test of the operator's tools ran them again. "Optimistic" means with `interlock.optimistic = on` for the database.

**213 of 250 pass as they stand. None of the other 37 shows a fault that has come back.** The machine's load was 100 to 240.

### Five that pass on b3742c03, and did not pass here

In each the script's set-up is at fault.

| Script | Again | Optimistic | Why |
|---|---|---|---|
| `recovery/interrupted-backup-runs-on-and-fills-the-disk.py` | no verdict | no verdict | It waits for `pg_wal` in the target, which is now in `unfinished_backup/`. A copy with that path passes. |
| `lock-holders/busy-queue-hands-out-a-job-that-is-locked.py` | no verdict | passes | It needs a convoy, and only optimistic statements now form one, as the changelog says. |
| `lock-holders/function-misses-work-done-under-a-row-lock.py` | no verdict | no verdict | It needs a function that is behind when it asks for its lock, and that no longer comes about, probably since its earlier query now passes a barrier. Each seat was sold once. It needs a new set-up. |
| `disks/restart-after-a-transfer-ruins-the-database.py` | passes | passes | Timing: "the recovery was over before the signal". |
| `logins/single-host-clients-are-closed-for-half-a-minute.py` | passes | passes | "Too few visitors got in", which we put down to the load. |

### The other 32

"1" is the exit code. "Cut" means that the run was ended early: the journal says that those wait for themselves by default. `load-starves-the-log` needs a quiet machine, and its run on b3742c03 was too short to tell.
The two on roles that exit 1 fail in their set-up, at a `GRANT` of a predefined role.

| Script | Now | Optimistic | b3742c03 |
|---|---|---|---|
| `commit-replies/commit-succeeds-after-an-ignored-deallocate.py` | cut | passes | cut at 75 s |
| `commit-replies/django-confirms-a-sale-that-it-rolled-back.py` | no verdict | passes | no verdict |
| `commit-replies/empty-query-confirms-a-lost-write.py` | cut | passes | cut at 75 s |
| `commit-replies/jdbc-commit-succeeds-after-autosave-caught-a-conflict.py` | no verdict | passes | cut at 75 s |
| `commit-replies/jdbc-rollback-throws-with-autosave.py` | no verdict | passes | cut at 75 s |
| `commit-replies/odbc-confirms-a-lost-sale.py` | no verdict | passes | no verdict |
| `commit-replies/perl-commits-a-payment-without-its-booking.py` | no verdict | passes | no verdict |
| `commit-replies/postgres-js-confirms-a-write-that-did-not-commit.py` | no verdict | no verdict | no verdict |
| `commit-replies/psycopg-is-stuck-after-a-savepoint-fails.py` | 1 | passes | 1 |
| `commit-replies/restart-denies-a-commit.py` | no verdict | passes | no verdict |
| `earlier/contention/moving-hot-row-collapses.sh` | no verdict | no verdict | no verdict |
| `earlier/contention/table-fence-aborts-strangers.sh` | no verdict | no verdict | no verdict |
| `earlier/long-work/load-starves-the-log.py` | no verdict | no verdict | cut at 75 s |
| `earlier/outages/applier-queues-behind-clients.py` | no verdict | passes | cut at 75 s |
| `earlier/outages/healthy-member-calls-itself-lagging.sh` | no verdict | no verdict | no verdict |
| `earlier/outages/slow-statements-disconnect-their-whole-role.py` | cut | passes | cut at 75 s |
| `earlier/wrong-answers/failed-commit-stays-open.py` | cut | passes | cut at 75 s |
| `earlier/wrong-answers/implicit-row-locks.py` | cut | cut | cut at 75 s |
| `earlier/wrong-answers/old-session-becomes-new-role.py` | 1 | 1 | 1 |
| `earlier/wrong-answers/terminated-session-lives-on.py` | 1 | 1 | 1 |
| `earlier/wrong-answers/unique-collation-violated.py` | cut | passes | cut at 75 s |
| `hangs/deadlock-of-jobs-outlasts-its-clients.py` | no verdict | no verdict | no verdict |
| `logins/asyncpg-never-gets-past-a-member-that-is-cut-off.py` | 1 | 1 | 1 |
| `read-committed/statements-wait-and-deadlock-where-postgres-would-not.py` | 1 | 1 | 1 |
| `recovery/majority-waits-for-a-whole-transfer.py` | 1 | 1 | 1 |
| `recovery/slow-starting-member-never-fetches-a-database.py` | no verdict | no verdict | no verdict |
| `rights/error-text-makes-a-member-discard-its-database.py` | no verdict | no verdict | no verdict |
| `rights/tenant-sees-another-tenants-rows.py` | no verdict | no verdict | no verdict |
| `rights/uncaptured-write-commits-on-one-member.py` | no verdict | no verdict | no verdict |
| `sessions/new-client-writes-to-the-table-of-an-old-statement.py` | no verdict | no verdict | no verdict |
| `sessions/prepared-now-dates-from-another-client.py` | no verdict | no verdict | no verdict |
| `sessions/row-that-names-a-dropped-table-cannot-be-deleted.py` | no verdict | no verdict | no verdict |

## Those without a verdict, at `76a4574b`

Of the scripts above, 21 passed in neither mode. Another check mended their set-ups in copies, and read the test that covers each bug. It used a debug build, with data in memory, at a load of about 140. It did not run the tests.

**17 copies pass, 3 scripts show bugs that are known to be open, and 1 still has no verdict. None shows a mended bug that has come back.** The copies were not run on a build that has their bug.
Two have a new method, and were shown to fail with their lock left out. Each of the others ran once in each mode that its row names, or else by default.

| Script | What differs in the copy | Test in `tests/groups` |
|---|---|---|
| `tenant-sees-another-tenants-rows.py` | `interlock.local_ids` | `a_tenant_does_not_get_a_plan_with_another_tenant_folded_in` |
| `uncaptured-write-commits-on-one-member.py` | The superuser grants the role | `a_definition_excuses_no_write_to_another_table`, `an_imported_database_is_guarded_like_a_new_one` |
| `error-text-makes-a-member-discard-its-database.py` | `interlock.local_ids` | **None.** The unit test `what_a_client_sent_is_never_the_cause` feeds such lines to the parser. |
| `new-client-writes-to-the-table-of-an-old-statement.py` | `interlock.local_ids` | `a_new_client_finds_the_table_that_now_comes_first_in_its_path`. It has the table, and not the function's overload. |
| `prepared-now-dates-from-another-client.py` | `interlock.local_ids` | `now_does_not_date_from_another_client` |
| `row-that-names-a-dropped-table-cannot-be-deleted.py` | No primary key, since one of `regclass` is refused | `a_row_that_refers_to_a_dropped_object_is_never_taken_for_another` |
| `old-session-becomes-new-role.py` | The superuser grants the role | `a_session_keeps_its_roles_when_others_take_their_names` |
| `terminated-session-lives-on.py` | The same | `the_usual_sweep_after_a_lockout_ends_sessions_on_every_member` |
| `implicit-row-locks.py` | The rival runs in a thread. It fails if the rival commits first, and the holder then commits too. Default and optimistic. Fails without the lock. | `rows_that_are_locked_and_left_unchanged` |
| `function-misses-work-done-under-a-row-lock.py` | It pauses within the locking query, after the barrier. Three more seats are sold with `interlock.consistency = local`. Fails without the lock. | **None that is strict:** see below. |
| `postgres-js-confirms-a-write-that-did-not-commit.py` | Optimistic, with `interlock.consistency = auto`. Without the driver itself. | `a_member_that_is_cut_off_fails_neither_a_savepoint_nor_a_reset_and_confirms_no_write` writes only after the cut is known. A commit that loses is in the unit test `replies_are_held_until_the_last_try`. |
| `deadlock-of-jobs-outlasts-its-clients.py` | `interlock.rehearse_lost_table_locks`. It also demands that no job is left. | `a_job_ends_when_its_client_has_said_goodbye` |
| `interrupted-backup-runs-on-and-fills-the-disk.py` | The path of `pg_wal` | `a_backup_that_is_killed_leaves_no_process_behind` |
| `slow-starting-member-never-fetches-a-database.py` | It waits 330 s for the third failure, and not 130. That came after 134 s, and the fetch at once. | **None** with slow lives. The unit test `only_an_attempt_that_lasted_and_got_further_clears_the_record` has them. |
| `moving-hot-row-collapses.sh` | No `brisk_max`. 60 clients reach 60% of the rate of two, and 58% if optimistic. It demands half. | `a_crowd_takes_turns_when_the_row_that_it_wants_changes_with_every_commit`, which asserts the turns and no rate |
| `table-fence-aborts-strangers.sh` | No `brisk_max`. Default and optimistic. | `a_writer_waits_out_a_fence_whose_transaction_does_not_touch_it`, `a_commit_that_waits_at_the_fence_of_a_batch_keeps_its_rows_and_tables` |
| `healthy-member-calls-itself-lagging.sh` | The same | `an_applier_reports_those_who_wait_for_a_row_along_with_its_holder` has the cause, and does not look at the member's state. |

**A test that the barrier has blunted.** `a_function_that_finds_a_row_free_sees_what_its_last_holder_did` has synchronized reads, so the query after the lock now passes a barrier of its own. In the copy, synchronized buyers sold each seat once
even with no lock at all, and only `local` ones sold it twice. So that test would probably pass if a lock no longer waited for the last holder's work. Its buyer should be `local`.
The unit test `a_grant_waits_for_all_that_was_acknowledged_before_the_last_release` does cover the lock manager's part.

The other four have no copy:

| Script | Result | Test in `tests/groups` |
|---|---|---|
| `asyncpg-never-gets-past-a-member-that-is-cut-off.py` | Fails: 20 logins of 20 get `57P03`. [Open](bugs/old-drivers-stop-at-a-refusal.md). | `old_asyncpg_gets_past_a_member_that_is_cut_off`, expected to fail |
| `statements-wait-and-deadlock-where-postgres-would-not.py` | Fails in its two cases without a key. [Open](bugs/rows-without-a-key-wait-needlessly.md). | Two in `open/read_committed.rs`, expected to fail. `statements_that_would_not_wait_in_postgresql_are_answered_at_once` has the two mended cases. |
| `majority-waits-for-a-whole-transfer.py` | Fails: no sale in 30 s. [Open](bugs/majority-waits-for-a-transfer.md). | `a_majority_sells_while_one_of_it_fetches_the_database`, expected to fail |
| `load-starves-the-log.py` | **Not run, and so still without a verdict.** It measures latency, and needs seven idle cores. | **None** shows that a load yields to sales. The unit tests of `jobs/throttle.rs` cover the decision alone. |
