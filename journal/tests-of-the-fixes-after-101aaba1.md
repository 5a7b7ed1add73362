# Independent tests of the fixes after `101aaba1`

Each had up to half an hour, on a build with debug assertions. Their accounts are as they wrote them. A find has a paragraph in its bug's file, which says whether it is mended.

## An independent test of 0afccdf5, 4d963f98 and 76a4574b

Each find showed on two separate groups, and passes with `CONTROL=1`. Each was also run on the build from before the fixes, and all but the stale copy on plain PostgreSQL 15.
b3742c03 was not tried. Which of the commits caused a regression comes from reading.

### Finds

| Find | Regression |
|---|---|
| A function under `CREATE TABLE AS` or `REFRESH` misses a confirmed sale | 0afccdf5 |
| An insert acts through `dblink` before it has its locks | 0afccdf5 |
| A PL/Python function catches an owed lock's timeout, and its fallback commits | 0afccdf5 |
| A function unlocks, or sets a sequence, before its insert has waited | 0afccdf5 |
| A comment on a partitioned table fails a `COMMIT` | 0afccdf5 |
| One insert deadlocks a batch that updates and then deletes | The bulk delete's deadlock: 76a4574b. The `23505` is older. |
| With `auto` reads, a copy through a function still loses a sale | No, but the README's warning is gone |
| A `COPY` with a partitioned audit log is 90 times slower | 76a4574b |
| A copy moves a REPEATABLE READ snapshot | 0afccdf5 |

The second, third and fourth have one cause: a plan with a user's function may now owe locks.

### What held

- Ten clients ran for 110 s in the default, REPEATABLE READ and optimistic modes. They mixed updates that change nothing, keys changed and changed back, `ANALYZE`, savepoints and equal rows, on keyed, unkeyed and partitioned tables.
  There were two kills, two pauses and two cuts. Of 15,267 transactions, 12,662 were confirmed. No commit or increment was lost, no default read was stale, and the members ended identical.
  The audit of claims never fired, and before the faults no `COMMIT` failed outside the optimistic mode.
- 18 kinds of later statement saw a row that had moved to a new partition. Six were wrong before.
- Nine later statements with constraints, stable triggers or freed keys saw the confirmed commit. Four were wrong before.
- 42 second writers after an update that changed nothing all lost, also across renames and new keys. All 24 waiters checked their rows again.
- Seven kinds of value that a statement of 9,000 rows gives up were waited for. Five were not before.
- Five stale refills after `TRUNCATE`, with savepoints and chains, all got `40001`.

### Changed tests and checks

These verdicts come from reading the diffs. No test suite was run.

| Commit | What changed | At least as strict? |
|---|---|---|
| 0afccdf5 | The open test of a function's `ctid` compares text | Yes. Its old case must now be refused, in `data::local_ids`. |
| | `one_snapshot`, `reads` and `unkeyed_rows` | Stricter. All old cases remain. |
| | The import's test resets the OIDs | Yes, and it asks for one more refusal. It no longer covers a group that has a table with a low OID. |
| | The server lost the `unchanged` key and its check of idle rivals | Yes, by the 42 cases above. |
| | The server lost the rule that a plan with a user's function owes nothing | **No.** See the three finds. |
| 4d963f98 | The partition test has a backlog for its dam, and also goes on once the reader has answered | The same assertion, but **slightly weaker** staging: it no longer proves that the plan came first. It would pass idly if the backlog of 30 s drained. |
| 76a4574b, b63854a5 | Only new tests | Yes. |
| 001fb154 | `verify` has one more check, which `Story` filters out | Yes. Every older anomaly is compared as before. The old stories cannot show a false alarm of the new check. |
| 38cb3881 | Only guessed waits excuse a run, after 500 ms | Stricter overall. **One narrow loss:** a guessed wait that ends by itself after 1.5 to 5 s now excuses a wrong outcome, where the replay used to confirm it. An error from `pg_blocking_pids` now counts as "not blocked". |
| cfd10be2 | The audit has default clients, and two more checks | Stricter for safety, and `every_act_succeeded` keeps the modes apart. **Slightly weaker** for progress: a default client's commit now satisfies `every_member_served` and `a_trusted_majority_commits`, which took an optimistic one. |
| c8069f58 | Groups checkpoint as members ship, and sixteen set-ups do not | Yes for those, and for `checkpoints`. No assertion changed. But the `..._makes_no_copy` tests of power cuts are not among the sixteen, so on a slow machine a timed checkpoint could make them pass idly. |
| | `bulk`, `forming`, `slow_members`, `recovery` and `objects` | Yes. The first runs in one more mode, and the rest only share set-up. |

### Leads without a trial

- Owed locks on given-up values bring a bulk delete to the limits of 131,072 and 4 million locks sooner.
- `RAISE NOTICE` in a later row's function may reach the client while locks are owed.
- `disown_errors` may turn a true `40P01` or `55P03` into `40001`.
- The new `ctid` refusal, the import's refusal, `interlock.locking` and groups of mixed builds were not tried.

Seen, and not counted: a second run that passes over no row can still raise `22012` where PostgreSQL returns a row. Its state did exist, and the older build does the same.

## An independent test of the gateway's fixes, dd7e79ec..86c0e233

### Finds
Each script exits 1 on its bug and 0 with `CONTROL=1`.

| Find | Takes | Regression? |
|---|---|---|
| retaken-commit-passes-a-table-lock (D99) | A pause of a second, a lock that is rolled back, a quiet group | Yes, 8478c53d |
| rerun-ignores-a-raised-timeout (D82) | A rival, no fault | Yes, 71ab3c47 |
| patient-commit-fails-with-no-rival | A cut of 3 s, and a table without a key or a deferred foreign key | No. The mend is narrower than its documents say. |
| wrong-password-of-asyncpg-is-not-logged (minor) | A member that is cut off | A new path of 4bcb9a29 |

### What held
Clients sent knex's texts through psycopg. knex itself was not run.
- 560 cases of a holder that lost its locks and a rival that used them: 13 kinds of lock, the rival committing or rolling back, after a cut or lag, in the default mode, REPEATABLE READ and `interlock.locking`. Every such holder got `40001`.
- 150 s of read-and-write-back by 18 clients, under 21 cuts, 15 pauses, 7 caps on applying and 3 kills. 19,529 commits were confirmed, 104 of them after over a second. None was lost, no refused one was stored, no update was overwritten, the members agreed, and no lock was left.
- In nine cases a table lock still stood when the writer's member came back. No row appeared under it.
- A cancel ends a waiting commit at once with `08007`. A commit with a temporary table outlasts a cut, and loses to a rival.
- The port closes for asyncpg with the right password only. It opens at the healing, and after a kill or a stop while it was closed.

### Tests that these commits changed or removed
| Test | Verdict |
|---|---|
| `balance::a_member_that_is_cut_off_takes_local_readers_beside_asyncpg` | **Weaker.** It demanded that a new local reader get in straight after each refusal. That is now an expected failure, which looks only at the TCP port. The journal says so: the behaviour was given up on purpose. Its other checks live on: the old reader in the next test, and the kept port, more strictly, in `a_member_keeps_its_port_while_it_does_not_listen`. |
| `balance::asyncpg_gets_past_a_member_that_is_cut_off_if_it_gets_past_a_postgresql_that_refuses`, now `old_asyncpg_gets_past_..._when_it_tries_again` | **Stricter in its main point, looser in two.** asyncpg 0.27 must now get in. But the first login is no longer compared with PostgreSQL's, and any `OSError` is allowed. It allows 600 tries where the documents promise the second. The open test still checks the first refusal's kind. |
| `losers::a_failed_block_lacks_the_statements_that_postgresql_lacks` | Stricter. The old rounds stay, with four more and one more name. |
| `flow::simulation::a_member_that_stays_far_steps_aside_...` | The same. Its set-up moved into a function. |
| The fixtures in `conversation/tests.rs` and `fuzz/mod.rs`; the imports of `notifications.rs` | The same. The fuzzer's timeout is always 0, so it never reaches the new limit on reruns. |

### Leads, by reading only
- `Proxy::keep` fails only once for locks that were given up, since it clears the mark, and the gateway ignores that first failure. The second call passes if a session's advisory lock is still held. So a member that begins to lag between the backend's check and the hand-off may commit without its row locks.
- While the port is closed for asyncpg, a cancel cannot reach a commit that waits for up to a minute there.
- After a `RESET` whose barrier failed, a function such as `to_regclass` in the same string may read stale catalogs.
- Not tried: the end of the minute's patience, listeners, `now()`, local roles, time zones, lost chains, and libpq's pipelines.

## An independent test of b676b51a, e0993861, dd7e79ec and 0e8c744e

Groups of three ran the unchanged build of c41966aa. Each find has a note and a script, repeated, and passes with `CONTROL=1`. No acknowledged commit was seen to be lost.

### Finds

| Find | Kind | A regression of these fixes? | b3742c03 has it |
|---|---|---|---|
| `extension-update-fails-a-commit-beside-a-weak-lock` | Failed `COMMIT`, D72 | **Yes,** b676b51a | Yes |
| `one-uuid-slows-the-rest-of-a-transaction` | Loads 18 to 26 times slower | **Yes,** 0e8c744e | No |
| `later-insert-misses-a-schema-change` | Wrong answer and wrong commit, D66 and D58 | No. By reading, 0e8c744e reopened what 0afccdf5 had closed. | Yes |
| `concurrent-build-hides-a-missing-name` | Wrong answer, D8 and D130 | No, an incomplete fix | Yes |
| `retrying-readers-still-stop-a-member-that-missed-a-job` | A member stops, D55 | No, an incomplete fix | Yes |
| `role-holds-off-its-own-revoke` | Needless wait, D10 | No, an incomplete fix | No |

### Existing tests that these commits changed

None was removed. These verdicts come of reading, and the tests were not run.

| Test | Verdict |
|---|---|
| `setting_a_password_or_a_setting_makes_no_migration_fail` | Stricter. The same losses are asserted, now with the group's locks on, so the rivals must also not wait. |
| `a_change_that_waits_for_a_weak_lock_ends_with_its_client` | Stricter. It keeps its case, and adds a client that disappears. |
| `the_table_modes_conflict_as_in_postgres` | Stricter. The same 64 pairs, and a row for the new mode. |
| `a_later_insert_gets_a_value_that_has_been_given_up` | As strict. The same assertion, with a longer backlog, and since 0e8c744e no retries. Its set-up now lifts the cap at any wait of the extension's, even for a lock. A missing barrier would hide only if 101 commits were applied during that wait. |
| `a_later_statement_of_a_query_string_finds_a_table_that_has_just_been_created` | As strict. Only that set-up changed. |
| `each_statement_of_a_function_a_query_string_or_a_pipeline_is_synchronized` | Stricter, by one case. |
| `a_copy_has_every_acknowledged_sale_although_reads_may_be_stale` | Stricter, by one case. |

e0993861 only adds a test. b676b51a took two warnings out of the README too soon: that on `WHEN OTHERS` in an index's function, and the advice to end a role's sessions first.

### What held

- 26 drops, renames and alterations beside a sale that was encoded early: all sales and changes committed, and the three members agreed on the rows.
- 21 weak locks at REPEATABLE READ after another's work: each loss came before the `COMMIT`.
- 7 later inserts of a value that had been given up, on a member that was behind, with `ON CONFLICT DO NOTHING`, a partial index and an exclusion constraint. The earlier build failed two.
- 14 of 17 ways to name an object in an index's function were refused, or gave the right answer. The other three are in that find's note.
- 12 statements whose functions read a busy table (`CREATE TABLE AS`, `REFRESH`, `ALTER TABLE`, inserts with `setval` or advisory locks), beside 2,134 updates through all members. Stable functions saw one snapshot, no update failed, and each member had them all.
- `dblink` did not act while a lock was owed, also after a `DO` block had set up its call.
- The missed job got past retrying sellers with `auto` or `synchronized` reads.
- A lone `NOLOGIN` or new password passed seven kinds of idle statement by that role.
- 20 interleavings of an extension's update and a holder of `SHARE UPDATE EXCLUSIVE`: none hung.

### Leads

- Seen once: `CREATE OR REPLACE VIEW cost` that creates a new view in the first schema of its path waits for an idle migration that spelled `cost` in a later one. `redefined_by` looks the name up by the whole path.
- Seen once: in a deadlock between such an update and such a holder on another member, the holder's insert got `40001` and not `40P01`.
- By reading: `preempt_upgraders` runs after any applier's deadlock, and so could roll back clients of unrelated tables without any fault.
- By reading: with `auto` reads, each insert that calls any function of a user's or an extension's now pays a barrier, and rides in no convoy.
- Not tried: triggers under a cascade (dd7e79ec was only read), the commit's timer, `REINDEX` of our tables, the large refresh, and a recorded load under kills and partitions.

## A test of format 9, of the mends for loads, and of the operator's orders

It covers 09fcda47, e51015c0 and 8d44d7ab, at c41966aa. Each find repeated, and passes without its trigger. The scripts need `rig.py` beside them.

### Finds

| Find | Regression? |
|---|---|
| `full-disk-keeps-another-member-a-suspect`: while one member's disk is full, another that reboots is not cleared. If both others reboot nobody sells, and `vouch` exits 0 and does nothing. | **Yes** |
| `recover-does-not-ask-a-newer-member`: it gives up a sale of a running member that joined while this one was down. | No: a gap in the new guard |
| `recover-takes-a-refusal-for-silence`: on a removed member it succeeds beside a selling group, and a seat is sold twice. | No: likewise |
| `warnings-put-rows-in-the-log`: an index function's warnings under autovacuum break D65. | **Yes** |
| `load-fills-the-log-of-a-member-that-restarts`: the mend holds only while the short member is online. It is close to a known issue. | No |

### What held

- Stored data from de37ec2, b3742c03 and format 8 opens whole.
- 230 s of sales and schema changes on groups of three and five, with 35 faults (power cuts, reboots, pauses, partitions), 14 `vouch` commands and two forced recoveries.
  All 12,162 acknowledged sales were kept, none that was refused appeared, no read was stale, and `check` agreed (`torture.py`).
- Six removals of a crash's files, each followed by another kill, and the first just after an upgrade from format 8. The tables stayed whole.
- `accept-copy` fails beside a sound database. If that one is behind the log, it works after a `vouch`.
- **The manual of b3742c03.** The help of all 44 commands and subcommands keeps every option, listed value and default. These ran on a group with TLS: `init` (also `--from` a backup,
  a stopped server, a stopped standby and a standby's base backup), `run`, `join`, `member add`, `size`, `lead` and `replace`, `status`, `can-stop`, `check`, `inspect`, `backup`,
  `certificate issue` and `renew`, `vouch` and `recover`. `member remove` and most of `dev` ran in the scripts. `void` ran only with nothing to void.
  The lines of `bench` were only shown to parse, and those with `--urls` or `--tls` not even that. `verify` and `fuzz` were not run.
  Three uses now fail on purpose, as the changelog says: `recover` beside a running member, `accept-copy` beside a sound one, and the import of a running standby's copy.

### The tests that were changed

None was removed. These verdicts are by reading.

| Commit | Test | Verdict |
|---|---|---|
| 310a4942 | `Ordeal::finish`, for nine tests or their common bodies in `restarts`, `failover` and `old_disks` | **Weaker.** One `strike` or `await_writes` makes the whole run a fault of all members. `UnexplainedError` and `RivalFailedCommit` can then never fire, even before the first fault or after recovery. The commit speaks only of refusals. The checks of data are untouched. Record the span from the first fault to the last `await_writes` instead. |
| 09fcda47 | `tests/stored/record` | As strict. It still awaits its conflicts. |
| 8d44d7ab | `a_load_commits_though_another_members_log_is_short_of_room` | Stricter: the disk is no longer enlarged. |
| | `an_index_is_built_though_another_members_disk_has_no_room_for_it` | Stricter. |
| | `a_member_that_was_down_for_the_upgrade_ends_like_the_others` | Stricter. |
| | `only_a_start_after_a_reboot_reads_the_tables` | As strict, but that `<` became `<=`: one byte in 512 MB. |
| | `a_wal_has_lost_what_shrank_a_file` and its callers | The same. |
| | `an_old_disk_that_first_meets_a_deposed_leader_does_not_revive_it` | The same assertions, and a set-up that hides the bug less often. |
| | The simulation's callers of `recover`, the peers' `Group::run`, and `a_machine_that_goes_back_with_its_memory_loses_a_sale` | The same. |

### Leads

- `recover` should pass likewise on an expelled member, in a directory that a move left behind, and with an expired certificate. Only a removed member was tried.
- A member that dies after a leader's roll call, and before it answers a suspect's question, may leave the same state as the first find. Nine random tries did not show it.
- "Recover before an upgrade and not across one" is said in the journal, and these commits do not add it to the guide for upgrades.
- Many open jobs of under 16 MB each escape the new check of the log's room.
- Not tried: steps of the clock, orders that end one another, donors behind slow links, and an import's rare settings.
- The `select!` in `transfer/longer_log.rs` is badly indented.

## Independent test of voids without a member, relays, removals and overflowed snapshots

Commits 2b23475f, 9a614870, b82d9ed4 and e799b89d. No acknowledged commit was lost.

### Finds

All three are regressions of b82d9ed4, at the default minute. Each showed twice, and passed once without its trigger and once on the build before.

| Find | What happens |
|---|---|
| long-cut-fills-the-log-for-good | A member that was cut off for a minute must hold its whole backlog before it applies any. With much less room than the leader it gives up a sound database. If another member is dead, it fills its log and stays down, and nothing is sold. No failing commit is needed. |
| restarted-member-shows-a-voided-sale | A member that was dead during a void applies that commit, is `stuck` at a second failing one, and shows `local` readers a sale whose client got `58000`: 204 reads of 204. Rare. |
| end-of-a-long-cut-blocks-a-void | The `Start` of a member that returns from a long cut makes a pending commit unprovable. All five run, all have reported and none has restarted, but it takes `--accept-loss`. |

### What held

- **Overflowed snapshots:** 288 cases of a read and a write around a rival's commit, two thirds beside open transactions with 1 and 70 savepoints. They had both isolation levels, tables with and without a key, and rivals with 70 savepoints. No lost update, no crash, and the same answers as without those neighbors.
- **A member that waits for its new `Start` as the only donor:** it gave its database, and the group had all 810 sales.
- **The recorder,** once: three members, 150 s, failing commits, absence after 7.5 s, 22 faults, 14,337 acknowledged commits and 9 answers of `58000`. No loss or wrong read. The run failed on two counts.
  It takes the new log line "has no say in voids" for an alarm. And one `COMMIT` lost, which is the first lead below.
- **Relays and removals (9a614870)** were only read. Nothing was found.

### Tests that were changed

None was removed, and none is weaker. This is by reading.

| Test | Verdict |
|---|---|
| `a_member_finishes_its_transactions_before_it_is_removed` | Stricter: a member's removal of itself must now succeed. `begin_removal` still takes member 3 of three. |
| `a_void_is_honored_after_a_power_cut_…` | The same steps, moved into a function. |
| `all_members_of_a_chain_of_six_serve` | The same. |
| `a_function_that_finds_a_row_free_sees_what_its_last_holder_did` | Stricter about the lock, since no barrier can now bring the commit in its place. It no longer runs with the default consistency, which is the easier case. |

The new tests have gaps. The long-dead member also fails at the commit, so a restart that applies a voided one is not tried. They ask for any error, not `58000`. `voiding/model.rs` was not changed, though the design is now one that it does not model.

### The arguments that no safe fix exists

- **one-dead-server-after-a-power-cut holds,** given that promise 1 covers any minority of old disks. The two runs do look alike. With five members it needs two old disks at once, beside the dead server. To tolerate only one would let four of five resume, but is a weaker promise.
- **majority-waits-for-a-transfer holds only by the wording of promise 1,** "each with a database", which is the project's and not the customer's. The run that lost a sale lost two disks of three, and with them every earlier sale, which waiting would not have saved.
  The run within the customer's promise kept its sale. So it is a defensible choice, and not a proof. "Selling during a transfer lost a sale" says too much.
- **failing-commit-waits-for-a-dead-member holds for a member that may have received the commit,** while commits take one round. "Nothing can close it" says too much: the entry itself names a second round.
  Most of the minute is a choice of cost, and a bounded reading ahead would allow a few seconds. Its "Cost" and "What stays open" lack all three finds.

### Leads

- In the recorded run a large default-mode transaction on member 3 got `40001` at `COMMIT`, seconds after a cut: "This member no longer has all that committed since this transaction began". D34 may excuse it as a fault. Seen once.
- A build of format 9 from before b82d9ed4 ignores its own `Absent`, and would serve with no say in voids, so what it acknowledges could be voided. The older build at hand has format 8, and is refused. It matters only if such a build is in use.
- "A majority keeps its say" is checked only as a silence is logged. If a second member then needs a database, while the first is back but has not yet read its `Absent`, one member's damaged copy could void a sound commit.
- While it reads ahead, a member runs neither its lock service nor its sequence service. It was not made leader during a long backlog.
- Two links that try each other as relays at the same moment could both pass, and form a circle until the next suggestion.

## A last independent test of the fixes, at eae529bb

It covered 6f095499, bf40e5bd and eae529bb, and the untried parts of 71ab3c47, c83a3692 and e740602f, on three members.

### Finds

| Find | Kind | Regression |
|---|---|---|
| read-behind-a-reset-is-stale | A synchronized read misses a confirmed sale | Of e740602f |
| skipped-ending-disarms-the-guard | A write behind a lost chain survives its `ROLLBACK` | No |
| prepared-names-slow-every-statement | Slowness | Of 71ab3c47 |
| loop-of-inserts-pays-a-barrier-each | Slowness, which was intended | Of eae529bb |

### What held

- 6,600 random requests with local roles, time zones, resets and chains, by both protocols, gave PostgreSQL's answers.
- So did 96 readings of settings after logins and resets, 30 cases of `now()`, and its order in 300 pipelines.
- Six listeners that ran conflicting transactions each heard 3,270 notifications once and in order, through a cut and a pause. In a long cut, five listeners got `57P01` and five other sessions stayed.
- 351 lost chains, without the ending of the second find, stored nothing behind them.
- 600 pipelines of psycopg under conflicts lost nothing and gave no wrong row.
- 60 commits in knex's form met cuts and pauses. The 27 whose table was locked meanwhile got `40001`, and the others committed.
- Multiranges of up to 3.9 MB worked in a domain under an exclusion constraint, and through `REINDEX`, `VACUUM FULL` and a concurrent build.
- The earlier recorder, unchanged, ran 21,341 transactions in mixed modes under 10 faults, with no loss or wrong answer. **That run did not pass:** see the first lead. It also takes the new line "has no say in voids" for an alarm.

### Leads

- In that run a default-mode `WITH ... UPDATE ... RETURNING` of 250,000 rows had no answer after 44 s, when the recorder gave up. The machine's load was near 180. The cause is not known, and the record was not kept (seed 771, 100 s, `--mode mixed --pace 0.5`). Alone, such a statement took 10 s. A plain update of that size took 7 to 8 s, before these fixes too.
- A notification that is held behind `BEGIN` is still passed on if that block runs `UNLISTEN`. It was seen once, and not compared with PostgreSQL.
- By reading, a lone `DO` block with semicolons counts as several statements, so each attempt has a new timeout.
- Not tried: later inserts on a member that is behind, the change to harmless libraries, retaken locks on a member that lags, the cancel at housekeeping, and the log of wrong passwords.

## A test of 120af8c2, 4f60da10, 926b0a06 and 6f3f48e3

"The earlier build" is one from before these fixes, and before that of the corrected recovery.

### Finds
Each showed twice of twice, and passes with `CONTROL=1`.

| Find | Regression | Effect |
|---|---|---|
| `warning-far-in-the-past-puts-rows-in-the-log` | Yes, 4f60da10 | A trigger's warning with those words is logged with its row's values (D65). |
| `recover-misses-a-member-that-has-moved` | No | A running member with a new address is expelled, and a confirmed sale is lost. |
| `recover-takes-another-build-for-silence` | No, by reading | Members of another protocol version are taken for gone, and a seat is sold twice. |
| `waiting-suspect-says-that-it-replays` | Of the known wait, not of these four | Status does not say that `vouch` is needed. |

### The changed script of the corrected recovery is not as strict
It passes on the earlier build, which has the bug, in all three forms (plain, `LONGER`, `LONGER` with `BACK`). The original exits 1 there in both forms that were run.
The new trigger, `last > end + 1`, evidently comes before that build has logged its membership. On the new build it does reach the intended moment: two entries logged, none committed.
The original does need a change: on the new build it exits 2, since the first commit completes the recovery and the second order is refused.
`corrected-recovery-at-both-moments.py` kills at both moments, and after a refusal demands that the first survivors serve. It exits 1 on the earlier build (plain form), and 0 on the new one in all three forms.

### The arguments that no fix is possible
These were judged by reading.

- **machine-goes-back-with-its-memory: holds.** The two runs are alike for the new quorum, and one of them must go on. So it is for a group that outgrows its size, as long as such growth is allowed.
- **file-written-while-postgres-runs: holds for a whole fix on an unchanged PostgreSQL.** Any look at intervals leaves a window. It does not show that lasting, unnoticed damage is unavoidable: the entry itself names a check that would pass the open test, and `interlock check` could run by itself.
- **order-gives-up-commits: holds where the evidence is out of reach.** But "no order is carried out while the members in reach can see a way without loss" is untrue, by the two finds on `recover`.
  `void` needs a sentence of its own: its commit is in the log, and what cannot be known is whether a client was told.
- **disk-drops-the-evidence: holds only for local checks.** The peers have the rows, and `interlock check` finds the difference. A member that lacks its note after an unclean reboot could compare itself with a peer, or fetch, when one is in reach.
  That is a cost, and not an impossibility. Also, "nothing else on the disk says how long the file was" overlooks index entries that point past its end, though a disk could lose those too.
- **old-maximum-sets-back-an-untied-sequence: holds for a constant, but not for the case of its own test.** That runs `SELECT setval('number', max(n)) FROM ticket`, where the server sees that the value comes from the stale table.
  Failing a backward `setval` whose own statement reads a changed table would mend that, and spare a plain reset of a counter. For a constant, failing both is safe and costs only progress, so that is a choice.

### What ran and held
- **`vouch` under a leader:** 16 rounds under load on three and five members, with the leader killed or paused, or the member killed, at the moment of the order. Of 16,481 confirmed sales none was lost. No refused sale appeared, no read was stale, and no number came twice. The longest gap was 0.83 s.
- **A cut-off holder of `SHARE UPDATE EXCLUSIVE`** against 27 kinds of lock and schema change: it always got `40001`, as on the earlier build.
- **About 120 pairings of that lock or `ANALYZE` with other locks,** in three modes, with debug assertions: the verdicts were those of the earlier build, except that `40001` now comes at the statement. Only optimistic transactions failed at `COMMIT`.
- **A recovery corrected on another survivor,** while the first runs with an uncommitted membership, with and without its restart: no false refusal, and 20 of 20 sales.

### Leads
- The pairs of two weak or two strong locks were cut off by the time limit. An extension's update itself was not run.
- No really full volume was tried, nor a power cut during the write in place. By reading, a `rename` that fails for lack of room does not fall back to that write.
- By reading, `recover` takes a failed TLS handshake for silence.
- By reading, warnings of the startup process and of autovacuum workers are now dropped, among them those of a failed page checksum and of the vacuum's failsafe.
- `slow_commits.rs` knows a table's users by shared claims, and `SHARE UPDATE EXCLUSIVE` no longer has one. A very large commit under that lock was not tried.
