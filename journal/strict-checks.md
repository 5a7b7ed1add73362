# Checks that were made strict

`make test` passed at `ed69019` with over 140 failing reproductions beside it. These checks could not fail, or had been loosened after they did.

| Check | What it let through | Now |
|---|---|---|
| The interleavings | Any wrong outcome that did not come again | A run is excused only if a patient replay shows that one of its statements was taken for blocked and was not. The replay is then judged in its place. |
| `interlock bench` | A run with one commit. Every `57…` was lost contact, and `40P01` a conflict. | It fails a pause of over 5 s, buyers who are shed or given up, and commits that go unanswered without a fault. `57P01` must mean "not committed", and other `57…` and `40P01` are unexpected. Tests, which share their machine, pass `--any-speed`, except the one that shows this check to fail. |
| `outrun_the_log` | Inserts that fail | Every insert must succeed. |
| The fuzzer: lost connections | Any, once the session had sent `TEMP`, `PREPARE`, `LISTEN` or `advisory` | Only after it has made a lasting temporary object, or has got `53300`. |
| The fuzzer: `08P01` | All | Only from a binary `COPY`. |
| The fuzzer: `XX000` | Ten texts, anywhere in any message | The message must start so. A missing object must not be built in, a race on a catalog's row must not strike a statement on rows, and "cannot alter constraint" needs `ALTER CONSTRAINT`. A user's object that is missing for good still passes: a member applies a drop later than the log of statements shows it, so overlap proves nothing. |
| `schema/races.rs` | By its text, any internal error became `40001` if a schema change had committed meanwhile. In fact [none did](bugs/lost-race-gets-an-internal-error.md). | It works again, but not for one from our own code or a user's `RAISE`. It takes all of PostgreSQL's, since its races have no fixed list of texts, but the fuzzer judges such a `40001` as it would the `XX000`. |
| `verify`'s refusals by a constraint | Any, if that coach was ever booked, even later | A commit that began before the refusal must have left the obstacle: that very code, a booking in the coach, an extra that restricts, or for the `23503` of READ COMMITTED a refund or a change of code. |
| `holders_of_conflicting_table_locks_never_both_commit` | `55P03` from a short `lock_timeout` counted as the loss, so the claims behind a wait were not tried. | There is no timeout, and only `40001` counts. A waiter gets its lock with an old snapshot and must lose, at REPEATABLE READ by the verdict alone. It fails if those claims are weakened. |
| A rider's session lock | Only a convoy that was run by hand | A crowd through the gateway is back beside it. Each lock must be its caller's, and be gone after one unlock. Without the refusal in a convoy it failed; whether a run meets that is chance, so both tests stay. |

## Checks that were judged, and left

Some were [made stricter later](restored-checks.md).

| Check | Verdict |
|---|---|
| `verify`'s tests pass `--pause-max=60` | As strict as before, when 60 s was the only limit, and it now covers pauses in the middle of a fault and under a mutex. So no test holds the default of 8 s; tests share their machine. |
| A job's coordinator | The old test demanded that a job wait for ever for two stragglers of five, which let a minority keep a table closed. The new one is as exact, and no job commits without a majority. |
| A full lock table | The loop repeats the staging and not the check: each round must fill the table, apply the commit and show it, and no commit may fail to apply. Only the end of the hoarder may take several rounds, since the applier may get by without it. |
| `verify` allows `40001`, `25006`, `53000` and `57P03` at any time, and `unknown` after 10,000 transactions | **Still tolerant.** A busy machine makes a member lag without any fault, so tying these to faults would fail sound groups. No promise says how long outcomes are kept. |

## One check that was wrong

`interlock verify` took the snapshot of a transaction that had met only silence for something that its client had seen. Such a statement may run after its client
has gone on through another member, as on PostgreSQL, so the check could fail on a sound group, and once did on a very busy machine. It now binds a client's later
transactions only to those of which the client heard something. The change and its test are from [the work that was set aside](set-aside-work.md), where a second
reader judged it as strict as promise 7.

## One test that was staged anew

`a_large_schema_change_that_fails_only_at_its_commit_is_voided_and_saved_whole` held its trial up with a reader of a sequence, and so relied on a sequence's lock not being
passed on to the trial. That was a bug, and is mended. The test now uses an index's lock, and asserts what it did. A second reader found it as strict: only the gate differs, and the
test still waits until the reader is seen to queue, and then the trial.

## A second reader's judgement

The first four changes above were read by someone who did not write them. None is looser than what it replaced, except the rule for silence, which was wrong.

- **The interleavings** are stricter: a wrong outcome now fails unless the replay differs in its waits. One gap is left. Waits are compared by their place in the story, so a race that gives a wrong answer
  *and* moves a later wait, or that blocks a statement wrongly, still passes for a slow machine. Only a group that says when a statement is blocked would close that.
- **`interlock bench`** is stricter in every code that changed, and a pause that lasts to the end of a run counts. But every other test passes `--any-speed`, so in `make test` a shed or unanswered buyer still fails nothing.
- **`outrun_the_log`** is as it was before it was loosened.
- **The rule for silence** is right. A transaction that met only silence still follows all that its client had heard, and the next one follows that too. One row or one error binds it again, and the planted test shows both.

Four later changes were read by someone who did not write them.

- **`rows_that_differ_only_in_dropped_objects_…`** is as strict. Overloads can now be told apart, so it deletes their records to reach the refusal, and asserts what it did. A new test covers the overloads.
- **The unit tests of the fuzzer's `answers.rs`** are stricter. Every old case is kept, but for an excuse of `tuple concurrently updated` that now holds only outside statements on rows. No case covers the ending that follows `53300`.
- **`holders_of_conflicting_table_locks_never_both_commit`** is stricter. Every pair is kept, a timeout no longer counts as a loss, and the waits are forced by a condition.
- **The rider's test through the gateway** only adds to the one by hand. It can miss a defect by chance, as its author says, and asserts no speed.

## Refusals by a constraint, judged by another

`d6d06d6` asks which earlier commit explains each refusal. Both of its tests fail with the checker as it was before. By reading, it cannot make a run unsteady: whatever causes a refusal has committed,
and so began, before the refused transaction ended, on the one clock that all clients share. And each action that can cause one under `schema.sql` is counted as an obstacle.

## Changes for steadiness

| Check | Change | Why it is as strict |
|---|---|---|
| [Three watchers of a member whose appliers are stopped](bugs/watcher-waits-for-stopped-appliers.md) | They ask for `local` reads. | They read only that member's own activity, locks and files. No assertion changed. |
| [The fuzzer's internal errors](bugs/fuzzer-blames-us-for-a-missing-cast.md) | One more is excused, in a change of type. | Plain PostgreSQL raises it. |
| `a_wiped_member_takes_the_database_from_a_follower` | The donor's own log says who led when it gave. | It asked who leads afterwards, which a later hand-over would change. A leader that gives still fails it. |
| `Stopped::appliers` | It stops each in its sleep, and passes over one that has exited. | One that was stopped at work could keep a lightweight lock. No failure was traced to this. |
| The limit of twelve tests with members at once | It now counts a `Machine`, and the groups that `verify`, `fuzz`, `dev up` and scripts start. | Those ran on top of the twelve. No test's own limits or workload changed. |

### Those changes, judged by another

By reading, by someone who wrote none of them.

| Change | Was the old one wrong? | Verdict |
|---|---|---|
| The three watchers | Yes: a synchronized read must wait for stopped appliers | As strict. What they read is local, and the clients under test are unchanged. |
| The fuzzer's missing cast | Yes: PostgreSQL raises it | Accepted, and **slightly wider than its cause**: any statement with ` TYPE ` in it is excused, with or without a foreign key. The test can still fail on a defect of PostgreSQL's that nobody has listed. |
| The donor's own log | Yes: the lead may move after the transfer | As strict. A donor that is elected between being chosen and giving would still fail it. |
| `Stopped::appliers` | It could stop one that held a lightweight lock | As strict, and it cannot hang: each wait is bounded, and fails only for an applier that does not sleep for 120 s. One that sleeps *on* a lightweight lock can still be stopped, as before. The member's own watch for hangs is set to an hour in tests, so it ends none of these. |
| The limit of twelve | It did not count all groups | It changes only when a test starts. A test waits before it runs members, and its later groups do not wait. The turn belongs to a thread, so a test must start no group in a second one; we found none that does. |
| `6bd7d63`, `EXISTS` in a key's function | No: the system was wrong, and was mended | No test changed. `EXISTS` returns nothing of its select list, and conditions never counted. |
| The audit's digest of `entry` | Yes: it sorted by `id`, which is half of the key | As strict. Every row is compared, in the key's order. Unlike the digests it would miss an added column, but nothing alters that table. |
| The audit's `--shortage` | Yes: no promise forbids a current read then | As strict as the promise. It covers the writes of registers, bookings and entries, and reads are still judged by the checks of snapshots. |

## A cancel that had to come in time

`a_batch_that_is_cancelled_halfway_is_applied_again_and_once` caught a busy loop by polling, and passed only if its cancel came in the trial's first 100 ms.
That was [a bug](bugs/cancel-of-a-trial-depends-on-its-moment.md). The trial now waits at a gate, and is canceled after that time. The assertions are the same.

## Changes for table locks and late fixes, judged by another

| Check | Verdict |
|---|---|
| `holders_of_conflicting_table_locks_never_both_commit` | The old one needed two conflicting locks to be held at once, which was the bug. The new one is stricter: the same pairs must wait and still lose, in both orders and at both levels. |
| `a_writer_loses_to_the_locks_that_would_have_waited_for_it` | The old case was wrong in the same way. The new one demands the wait and the sale. The claim that it tested is still tested by `a_check_of_a_foreign_key_loses_only_to_locks_that_would_stop_it`. |
| `constraints::row_locks` | The old pair now waits, which `lock_kinds` demands. But its replacement put a foreign key on the table of all the other pairs, so none ran on a table that nothing refers to. That pair now has a table of its own. |
| `a_function_that_finds_a_row_free_sees_what_its_last_holder_did` | Only its gate differs, and had to: the old gate's grant now brings the very commit that the test must withhold. It still fails if a row's grant names no position to wait for. |
| `a_batch_that_is_cancelled_halfway_is_applied_again_and_once` | Stricter. It has the same assertions, and its cancel comes at the moment that used to fail. |
| `a_commit_fails_after_a_drivers_own_query_has_found_its_locks_gone` | It has the old assertions, for two queries. Its lock is now shared, so that two can hold it. Another member must still get that lock exclusively before either query is sent. |

## The last changes, judged by a second reader

| Check | Verdict |
|---|---|
| Four tests of the conversation that script a deferred `BEGIN` | As strict. They scripted the backend without the Close, whose absence was the bug. One now demands it, and what the client gets is unchanged. |
| `constraints::row_locks` | As strict. The pair with a foreign key has the same statements on its own table, and the other pairs again run on a table that nothing refers to. |
| `a_pipeline_cannot_run_a_statement_that_it_has_deallocated` | Stricter: one more case, and the old ones are untouched. |
| `a_member_that_restarts_withdraws_its_vote` | As strict. A job that began before its origin knew all members would leave one out, which is not the case under test. The wait comes before the job, and the fault and the condition are the same. |
| `a_block_that_was_sent_whole_commits_although_its_client_has_said_goodbye` | Stricter: a fifth way, whose row must be there too. |
| `a_lost_commit_of_a_transaction_from_before_the_checkpoint_goes_unnoticed` | Rightly changed. Its old case is mended, and an ordinary test demands that. It asserts the same of the case that remains, a first row in an earlier segment. |

## The change that is sent among overlapping jobs, judged by another

`93048d0` lets `a_schema_change_gets_past_jobs_that_always_overlap` send its change once an insert is answered, even if no job was seen.

- **The old one was wrong.** It had to catch a job by polling. A function that takes five seconds has its index set aside, and that ends the jobs, so the change might never be sent.
  That is from reading: on a quiet group three inserts in turn each took the job's 0.9 s, and we did not reproduce the failure.
- **Accepted.** The workload, the assertion and the patience are the same, and so is every run that sees the first job. It is **weaker in one side effect**: it would no longer notice if such inserts
  stopped being jobs. `no_applier_calls_a_users_function_after_the_verdict` demands that. A run whose jobs end early proves nothing, as before.

The tests of `09c94f6` and `83af7b0` were read for timing and chance, and none needed a change. Those of `ddl::announcements` hold a commit or wait for each reply, and a wait that ends early only misses the race.
The two of sequences draw until a value is overtaken, and no lease is taken in the background that could come between that and their last statement.
A round succeeds only if leases have grown and one lasts until the next draw, which takes some speed, but rounds are repeated for all of the harness's patience.

## The test of a far follower

`a_far_follower_that_holds_a_wanted_row_…` now forms its queue again if the holder has lost its lock to a silence. The author of the fix, who did not write that change, read it: the condition that it
waits for is the same, and nothing commits meanwhile, so it is as strict.

## A comparison that began under a commit

`a_procedure_can_be_stopped_while_it_waits_for_a_verdict` failed once on a very busy machine, with other rows on member 2 than on member 1. Its last client hangs up while a commit is under way, and the members were compared at once,
one after the other. Nobody had been told of that commit, so no barrier had to include it, and it could land between two readings. That is from reading: the failure kept only digests.
The test now commits another row through the same member first. Its faults and its assertions are the same, and members that truly differ still fail it.

**Independent check.** The old test was wrong, and the new one is as strict. We forced the failure by hanging all disks before that commit, and freeing them during the comparison. The old comparison then failed in 3 of 16 rounds.
In each, the members were alike afterwards, with the sale counted once, and the new comparison passed in all 24 rounds. Its extra commit is now tried again if the member is out of service for a moment.
Two more tests compared while an unanswered commit could be under way, and now end likewise, once all members are online: `a_follower_that_loses_large_packets_loses_its_locks` and `nothing_is_acknowledged_on_its_word`
in `failing_disks.rs`. Neither was seen to fail.

Its second reader then made the same change to `a_follower_that_loses_large_packets_loses_its_locks` and to the tests of `failing_disks.rs`, and let that commit be tried again. A third found them as strict: each only adds a wait
and a commit after its fault has ended, and every assertion stands.

## A limit that was put back

The fix for [an unfinished job](bugs/unfinished-job-keeps-its-tables.md) came with a test that lowers a new setting, in place of one that allows 10 s under the default. That is less strict, so the old test is back beside it, unchanged and expected to fail, and the bug is open.

## The last day's changes, judged by a second reader

The tests that expected a worker to build an index that looks names up were made obsolete by [the fix](bugs/late-build-goes-by-the-authors-path.md), and their replacements in `rights::paths` are as strict.
So is `…_only_members_find`, which now demands the right keys and keeps a refused case, and `a_rewrite_that_comes_out_otherwise_in_a_replay_is_aborted`, whose mended case must now give the origin's value.
`nothing_commits_that_was_sent_behind_a_refused_begin` follows its fix: the refusal comes a statement later, and it still demands that no payment is stored.
The three tests that now wait for workers before they compare members had a race, and keep their assertions. The open tests that went have ordinary successors.
Four tests gave their function a `SET search_path` clause, and so **no longer covered** one without it. That case is back for the function that never returns and for the one that tries to leave the sandbox.
`an_index_that_looks_names_up_is_resumed_too_…` covers the third in part. Nothing pre-empts such a build, which takes the steps of a unique index.
The sale that gives its lock back with a savepoint had been hidden from `LOCK TABLE` by `local` reads, and now also runs unhidden.

The new tests were read for races, and nine were run with stalls of 6 s at their delicate points. Those that draw from a sequence on a member whose appliers are stopped failed with a stall of 3 s, since the member
then refused writes. They now lift the staleness bound, and assert the same. `create_concurrently_before` now drops what a failed try has left; we did not see that fail.
One assumption remains: `a_row_is_free_once_its_holder_is_told_…` needs a release to arrive within the second that a commit waits for it. Pausing the leader did not make it fail.
