# Where each promise comes from, and how it was checked

[The manual](../docs/promises.md) has today's promises. This entry has the source of each of the first 85, its checks, and the verdicts and records up to `eb2996e4`.
Four of the bugs that it calls open have since been accepted as [limits of the design](../docs/limits.md).

Every promise about safety, the meaning of errors, locks, recovery, liveness and security, as of `ed69019`. Speed is left out.
B numbers are the customer's, and D numbers are the documents'. Each is one sentence that a test can refute. The sentences are fixed: a promise that
the system does not keep is marked as broken, and never reworded for that. One that a decision has changed is marked as amended, with a link to the reason.

Of 85 promises, **73 held, 8 are broken and 4 were not checked.** Each broken one is broken by an open bug.
[The last record](#the-last-record) says how far the present code has been checked.

Sources: *needs* is the customer's statement of needs, and *later* the customer's later words. *Arch* is [ARCHITECTURE.md](../ARCHITECTURE.md), *apps* [applications.md](../docs/applications.md),
*diffs* [differences.md](../docs/differences.md), *ops* [operations.md](../docs/operations.md) and *defects* [known-defects.md](../docs/known-defects.md). A crate's name stands for its README.

There are three kinds of check:

- **The recorder** runs every member as its own process, records what clients send and get back while members fail under load, and compares that with the promises. It sends only
  what ordinary programs send. It is not part of this repository; [`interlock verify`](../tools/verify/README.md) and `make audit` are of its kind.
- **An entry of [journal/bugs](bugs/README.md)** names a test. A mended one's test guards against one way in which the promise was broken; up to three are named, and there may be more. An open one's shows the bug.
- **A test** in `tests/groups`, by its name.

*Held* says that these checks found nothing, and no more. Most bugs that are now mended never showed in a record. The tests are those of `make test`, and were not run again for this list.

## The customer's promises

### Commits

| | Promise | Source | Checked by | Verdict |
|---|---|---|---|---|
| B1 | A commit that was acknowledged is stored on a majority, and survives any minority of members crashing, restarting or being cut off. | needs, promise 1 | The recorder, [log-that-lost-its-end](bugs/log-that-lost-its-end.md) | Held in the record, but for [the stated limits](#where-the-documents-weaken-the-customers-promises). |
| B2 | Data that was confirmed as saved is never lost: no paid booking vanishes. | later; needs, prose | The recorder, [driver-confirms-a-lost-sale](bugs/driver-confirms-a-lost-sale.md), [migration-loses-an-open-sale](bugs/migration-loses-an-open-sale.md), [copy-then-truncate-loses-a-sale](bugs/copy-then-truncate-loses-a-sale.md), [database-ahead-of-its-log](bugs/database-ahead-of-its-log.md), [knex-confirms-a-lost-commit](bugs/knex-confirms-a-lost-commit.md), [psycopg-gets-out-of-step](bugs/psycopg-gets-out-of-step.md), [stale-copy-commits-before-a-truncate](bugs/stale-copy-commits-before-a-truncate.md) | Held in the record and in those tests. |
| B3 | Two concurrent transactions that wrote any of the same rows never both commit. | needs, promise 2 | The recorder, `transactions::first_writer` | Held in the record and in those tests. Given up with `interlock.locking` on. |
| B4 | The loser receives an explicit abort, and never a success with its writes missing. | needs, promise 2 | The recorder, [driver-confirms-a-lost-sale](bugs/driver-confirms-a-lost-sale.md), [knex-confirms-a-lost-commit](bugs/knex-confirms-a-lost-commit.md), [psycopg-gets-out-of-step](bugs/psycopg-gets-out-of-step.md) | Held in the record and in those tests. |
| B5 | No seat is sold twice. | needs, prose | The recorder, [indexes-swap-names](bugs/indexes-swap-names.md), [whole-transaction-passes-a-holder](bugs/whole-transaction-passes-a-holder.md) | Held in the record and in those tests. |
| B6 | Every member applies committed transactions in one identical order, and reaches the same verdict on each. | needs, promise 3 and prose | The recorder | Held in the record. |
| B7 | After writes stop, all members hold identical data. | needs, promise 3 | The recorder, [damaged-wal](bugs/damaged-wal.md), [schema-change-commits-on-one-member](bugs/schema-change-commits-on-one-member.md) | Held in the record, but for [the stated limits](#where-the-documents-weaken-the-customers-promises). |

### Reads

| | Promise | Source | Checked by | Verdict |
|---|---|---|---|---|
| B8 | A read that is requested as synchronized reflects every commit acknowledged before it began. | needs, promise 4 | The recorder, [read-older-than-its-barrier](bugs/read-older-than-its-barrier.md) | Held in the record, but for [the stated limits](#where-the-documents-weaken-the-customers-promises). |
| B9 | No read shows uncommitted data. | needs, promise 4 | The recorder | Held in the record. |
| B10 | Reads never go backward on one connection. | needs, promise 4 | The recorder | Held in the record. |
| B11 | A client can fail over to any surviving member without losing or contradicting committed data. | needs, first sentence | The recorder, [founders-old-disk](bugs/founders-old-disk.md) | Held in the record, but for [the stated limits](#where-the-documents-weaken-the-customers-promises). |

### Faults

| | Promise | Source | Checked by | Verdict |
|---|---|---|---|---|
| B12 | A minority side refuses writes. | needs, promise 5 | The recorder, [founders-old-disk](bugs/founders-old-disk.md) | Held in the record, but for [the stated limits](#where-the-documents-weaken-the-customers-promises). |
| B13 | A member that is lagging or recovering throttles or rejects writes rather than diverging. | needs, promise 5 | The recorder, [damaged-wal](bugs/damaged-wal.md) | Held in the record and in those tests. |
| B14 | Killing, pausing, cutting off or restarting a node may cost time, but never a right answer. | later | The recorder, [commit-is-denied](bugs/commit-is-denied.md), [holder-is-not-told](bugs/holder-is-not-told.md), [function-in-c-acts-twice](bugs/function-in-c-acts-twice.md) | Held in the record and in those tests. |
| B15 | A node that comes back with an old or empty disk catches up before it votes or answers. | later | The recorder, [copy-put-back-in-place](bugs/copy-put-back-in-place.md), [founders-old-disk](bugs/founders-old-disk.md) | Held in the record, but for [the stated limits](#where-the-documents-weaken-the-customers-promises). |
| B16 | Every member that is well accepts writes. | needs, first sentence | [distant-keys-overflow-gist](bugs/distant-keys-overflow-gist.md), [logins-refused-for-balance](bugs/logins-refused-for-balance.md), [several-cuts-leave-a-member-out](bugs/several-cuts-leave-a-member-out.md) | **Broken**: [lost-trial-holds-up-sales](bugs/lost-trial-holds-up-sales.md), [stubborn-statement-takes-its-member-out](bugs/stubborn-statement-takes-its-member-out.md). A member that is [three links from the leader](bugs/several-cuts-leave-a-member-out.md) stays out too. |
| B17 | Sales do not stop because one server is slow or dead. | needs, prose | The recorder, [large-packets-lost](bugs/large-packets-lost.md), [hung-member-keeps-its-locks](bugs/hung-member-keeps-its-locks.md) | **Broken**: [unfinished-job-keeps-its-tables](bugs/unfinished-job-keeps-its-tables.md), [one-dead-server-after-a-power-cut](bugs/one-dead-server-after-a-power-cut.md), [majority-waits-for-a-transfer](bugs/majority-waits-for-a-transfer.md), [failing-commit-waits-for-a-dead-member](bugs/failing-commit-waits-for-a-dead-member.md). |

### The three failures at scale

| | Promise | Source | Checked by | Verdict |
|---|---|---|---|---|
| B18 | A member that applies 20% slower than its peers causes no growing backlog of stale reads and conflicts, and no memory that grows until it is evicted. | needs | [slow-member-fills-its-disk](bugs/slow-member-fills-its-disk.md) | Held in those tests. |
| B19 | A seat map that gets 500 transactions a second from every member causes no storm of aborts or retries. | needs | Nothing at that rate | Not checked. The recorder's hot row gave no wrong answer. |
| B20 | A member that rejoins after an hour transfers state and catches up while 30,000 writes a second keep arriving. | needs | Nothing at that size and rate | Not checked. It held [at 4,000 a second on cold data](the-hour.md), after 50 minutes, and [at 24,000 in memory](separate-machine-runs.md#an-hours-outage) with an older build. |

## The documents' promises

### Isolation and constraints

| | Promise | Source | Checked by | Verdict |
|---|---|---|---|---|
| D1 | Every snapshot is a prefix of the one order of commits. By default each statement has its own, and has every commit acknowledged anywhere before it. [Amended](right-by-default.md#promises-that-were-reworded). | Arch, invariants; apps, "What a read sees" | The recorder, [table-lock-in-a-function-moves-its-callers-snapshot](bugs/table-lock-in-a-function-moves-its-callers-snapshot.md) | Held in the record and in those tests. |
| D2 | A transaction sees every commit that its own member has acknowledged. | apps, "What a read sees" | The recorder, [read-older-than-its-barrier](bugs/read-older-than-its-barrier.md) | Held in the record and in those tests. |
| D3 | The first transaction of a connection sees every commit acknowledged anywhere, unless it asks for `local`. | Arch, promise 7; apps | The recorder | Held in the record. |
| D4 | Whatever commits in the default mode could have committed on PostgreSQL at READ COMMITTED, and otherwise the answer is `40001`. [Amended](right-by-default.md#promises-that-were-reworded). | Arch, promise 8 | The recorder, [lock-leaves-no-claim](bugs/lock-leaves-no-claim.md), [key-share-picks-another-version](bugs/key-share-picks-another-version.md), [bound-write-leaves-no-claim](bugs/bound-write-leaves-no-claim.md), [whole-transaction-passes-a-holder](bugs/whole-transaction-passes-a-holder.md) | Held in the record and in those tests. |
| D5 | Unique and exclusion constraints hold across members. | apps, "Write skew" | The recorder, [reset-of-isolation-loses-a-claim](bugs/reset-of-isolation-loses-a-claim.md), [index-function-writes-at-commit](bugs/index-function-writes-at-commit.md) | Held in the record and in those tests. |
| D6 | Foreign keys hold across members. | apps, "Write skew" | The recorder | Held in the record. |
| D7 | A transaction of any size, with or without schema changes, commits everywhere or nowhere, and no snapshot sees half of it. | Arch, "job"; diffs, "Schema changes" | The recorder, [schema-change-commits-on-one-member](bugs/schema-change-commits-on-one-member.md) | Held in the record and in those tests. |
| D8 | An index that is valid holds every row, and a unique one that was built `CONCURRENTLY` is unique. | diffs, "Schema changes" | The recorder, [replay-uses-another-roles-function](bugs/replay-uses-another-roles-function.md), [rows-that-were-not-compared](bugs/rows-that-were-not-compared.md), [worker-ends-at-a-refusal](bugs/worker-ends-at-a-refusal.md), [key-depends-on-the-role](bugs/key-depends-on-the-role.md), [late-build-goes-by-the-authors-path](bugs/late-build-goes-by-the-authors-path.md) | Held in those tests. |
| D9 | A statement is replicated correctly, or refused with `0A000` and changes nothing. | Arch, invariants; diffs | [uncaptured-write-commits-on-one-member](bugs/uncaptured-write-commits-on-one-member.md), [migration-loses-an-open-sale](bugs/migration-loses-an-open-sale.md), [absent-member-cannot-replay-a-change](bugs/absent-member-cannot-replay-a-change.md), [member-builds-an-index-by-its-own-path](bugs/member-builds-an-index-by-its-own-path.md), [key-depends-on-the-role](bugs/key-depends-on-the-role.md) | Held in those tests. |
| D10 | Apart from the listed differences, SQL, types and errors are PostgreSQL's. | diffs, first sentence | The recorder, [upsert-gets-a-duplicate-error](bugs/upsert-gets-a-duplicate-error.md), [commit-fails-after-a-cursor](bugs/commit-fails-after-a-cursor.md), [driver-swallows-a-conflict](bugs/driver-swallows-a-conflict.md), [local-ids-get-past-their-refusal](bugs/local-ids-get-past-their-refusal.md) | **Broken**: [rows-without-a-key-wait-needlessly](bugs/rows-without-a-key-wait-needlessly.md), [unique-values-wait-needlessly](bugs/unique-values-wait-needlessly.md). |

### What an error means

| | Promise | Source | Checked by | Verdict |
|---|---|---|---|---|
| D11 | After `40001`, `40P01`, `25006`, `57P03`, `57P01`, `57014`, `58000` or `0A000`, the transaction did not commit; only `08007` or a connection that closes during `COMMIT` leaves that unknown. | apps, "What each error means" | The recorder, [commit-is-denied](bugs/commit-is-denied.md) | Held in the record and in those tests. |
| D12 | After `53000` nothing of the transaction has run. | apps; diffs, "Overload" | The recorder, [commit-is-denied](bugs/commit-is-denied.md) | Held in the record and in those tests. |
| D13 | An error concerns the transaction in which it arose: an earlier `COMMIT` in the same query string or pipeline stands, and what a `ROLLBACK` ended stays undone. | apps, "What each error means" | The recorder | Held in the record. |
| D14 | After an error a pipeline skips the rest up to its Sync, `COMMIT` included, and no part of a failed block commits by itself. | apps, "Fewer round trips"; gateway, "Endings" | The recorder | Held in the record. What is sent behind a failed `COMMIT AND CHAIN` is in no block, as on PostgreSQL. |
| D15 | A transaction is run again only if its client has seen nothing of it, and it takes effect at most once. | Arch, gateway's invariant; apps, "Retries" | The recorder, [query-string-resumes-at-the-wrong-place](bugs/query-string-resumes-at-the-wrong-place.md), [function-in-c-acts-twice](bugs/function-in-c-acts-twice.md) | Held in the record and in those tests. |
| D16 | The commits of a procedure that fails later stay, each once, and no error then says that nothing has committed. | diffs, "Transactions"; gateway, "Commits in place" | The recorder | Held in the record. |
| D17 | `interlock.outcome` answers `committed` or `aborted` truly and finally, on any member, so that a transaction can be run again after `aborted`. | apps, "Unanswered commits" | The recorder | Held in the record, and in the tests of [outcome-of-a-commit-that-was-given-up](bugs/outcome-of-a-commit-that-was-given-up.md). |
| D18 | `interlock.outcome` says `unknown` only of a name that is old, altered, from another group, or that may have been given up: by a restore, a forced recovery, a `vouch`, an `accept-copy`, a `void` on an order, or data lost on a majority. [Amended](bugs/outcome-of-a-commit-that-was-given-up.md). | apps, "Unanswered commits" | The recorder | Held in the record. |
| D19 | Only a commit that no member can apply is voided, with all its writes, and without an operator only if no client can have seen it. | ops, "No member can apply a commit" | The recorder, [refilled-member-blocks-a-void](bugs/refilled-member-blocks-a-void.md), [donor-waits-for-a-commit](bugs/donor-waits-for-a-commit.md) | **Broken**: [failing-commit-waits-for-a-dead-member](bugs/failing-commit-waits-for-a-dead-member.md), as one record showed. No commit was voided wrongly. |
| D20 | A forced void leaves no constraint broken. | ops, "No member can apply a commit" | `faults::voiding::an_order_also_voids_what_passed_a_constraint_thanks_to_the_commit` | Held in those tests. |

### Locks

| | Promise | Source | Checked by | Verdict |
|---|---|---|---|---|
| D21 | Holders of `FOR UPDATE`, `FOR NO KEY UPDATE` and `FOR SHARE` wait for one another across the group, and of two that conflict and overlap, at most one commits. | apps, "Row locks" | The recorder, [holder-is-not-told](bugs/holder-is-not-told.md), [row-lock-gets-another-key](bugs/row-lock-gets-another-key.md), [row-locks-are-silently-not-taken](bugs/row-locks-are-silently-not-taken.md) | Held in the record and in those tests. |
| D22 | A waiter for a row goes on with a snapshot that has the holder's commit, or gets `40001`. | apps, "Row locks" | The recorder | Held in the record. |
| D23 | `SKIP LOCKED` and `NOWAIT` work as in PostgreSQL: a job is committed by one worker, and only rows that are locked are skipped. | apps, "Row locks" | The recorder, [skip-locked-sells-out-among-equal-rows](bugs/skip-locked-sells-out-among-equal-rows.md), [convoy-hands-out-a-locked-job](bugs/convoy-hands-out-a-locked-job.md), [key-share-skips-a-row-without-a-key](bugs/key-share-skips-a-row-without-a-key.md) | **Broken**: [rows-without-a-key-wait-needlessly](bugs/rows-without-a-key-wait-needlessly.md). It held in the record. |
| D24 | Advisory locks hold across the group in all their forms, and of two holders that conflict and overlap, at most one commits. | diffs, "Advisory locks"; locks | The recorder, [every-caller-gets-the-advisory-lock](bugs/every-caller-gets-the-advisory-lock.md) | Held in the record and in those tests. |
| D25 | The holder of an advisory lock sees all that earlier holders did under it, also through another connection, or its writes get `40001`. | locks, "A lock's life" | The recorder, [next-holder-misses-the-last](bugs/next-holder-misses-the-last.md) | Held in the record and in those tests. |
| D26 | A lock that is lost can cost a `40001` or a session, and never a wrong commit. | locks, first paragraph and "Failures" | The recorder, [holder-is-not-told](bugs/holder-is-not-told.md) | Held in the record and in those tests. |
| D27 | When the lock manager or the leader changes, other members lose no lock and see no error. | locks, "Failures"; apps, "Locking" | The recorder, [slow-leader-evicts-the-healthy](bugs/slow-leader-evicts-the-healthy.md) | Held in the record and in those tests. |
| D28 | Locks end with their holders: a dead member's within a second, and a client's when it goes. | locks, "Failures" | The recorder, [hung-member-keeps-its-locks](bugs/hung-member-keeps-its-locks.md) | Held in the record and in those tests. |
| D29 | Deadlocks are found across members, and end in `40P01`. | diffs, "Advisory locks"; locks, "Deadlocks" | The recorder, [deadlock-never-found](bugs/deadlock-never-found.md), [two-jobs-deadlock-unseen](bugs/two-jobs-deadlock-unseen.md) | Held in the record and in those tests. |

### With `interlock.locking` on

| | Promise | Source | Checked by | Verdict |
|---|---|---|---|---|
| D30 | READ COMMITTED is real: the second writer of a row waits and then works on the first one's result, so `SET n = n + 1` loses nothing. | apps, "Locking" | The recorder, [rows-fetched-ahead](bugs/rows-fetched-ahead.md) | Held in the record and in those tests. |
| D31 | Every statement sees all commits that were acknowledged anywhere before it. | apps, "Locking" | The recorder | Held in the record. |
| D32 | Every statement sees all that the earlier holders of its locks committed. | apps, "Locking" | The recorder, [next-holder-misses-the-last](bugs/next-holder-misses-the-last.md), [key-share-picks-another-version](bugs/key-share-picks-another-version.md) | Held in the record and in those tests. |
| D33 | Two concurrent REPEATABLE READ transactions that wrote the same row never both commit. | Arch, "Promises" | The recorder | Held in the record. |
| D34 | At READ COMMITTED, `40001` comes only for the listed causes: a fault, a schema change or table lock, a full pool, a bulk statement, or a key that is not locked. | apps, "Locking" | The recorder, [many-ranges-lose-to-a-stranger](bugs/many-ranges-lose-to-a-stranger.md), [leased-value-loses-to-an-open-change](bugs/leased-value-loses-to-an-open-change.md) | **Broken**: [unique-values-wait-needlessly](bugs/unique-values-wait-needlessly.md). It held in the record. |

### Sessions, sequences and notifications

| | Promise | Source | Checked by | Verdict |
|---|---|---|---|---|
| D35 | A sequence never gives the same value twice, on any member and across any fault. Without `CACHE`, its values rise in the order of the calls. | diffs, "Sequences" | The recorder, [autoinc-repeats-numbers](bugs/autoinc-repeats-numbers.md), [reserved-range-repeats-numbers](bugs/reserved-range-repeats-numbers.md), [voided-lease-is-drawn-after-setval](bugs/voided-lease-is-drawn-after-setval.md), [repair-from-an-old-snapshot](bugs/repair-from-an-old-snapshot.md), [backup-has-a-later-setval](bugs/backup-has-a-later-setval.md), [library-draws-while-it-loads](bugs/library-draws-while-it-loads.md) | Held in the record, and in the tests of those bugs. |
| D36 | Listeners on every member hear each committed notification once, in commit order, and no other. | diffs, "Notifications" | The recorder, [notifications-vanish](bugs/notifications-vanish.md) | Held in the record and in those tests. |
| D37 | Settings, the role, prepared statements, `currval` and `lastval` follow a client from backend to backend and through a rerun, and reach no other client. | diffs, "Sessions"; gateway | The recorder, [client-inherits-a-statement](bugs/client-inherits-a-statement.md) | Held in the record and in those tests. |
| D38 | A session is moved only in place of the first statement of a transaction, which has not run, and never if it keeps its backend or has `interlock.load_balance=off`. | apps, "Spreading clients" | The recorder, [commit-is-denied](bugs/commit-is-denied.md) | Held in the record and in those tests. |
| D39 | A cancel or a pre-emption hits only the transaction that it was meant for. | gateway, "Cancel and pre-emption" | The recorder, [late-timeout-strikes-next-client](bugs/late-timeout-strikes-next-client.md) | Held in the record and in those tests. |

### Recovery

| | Promise | Source | Checked by | Verdict |
|---|---|---|---|---|
| D40 | An acknowledged commit is flushed on a majority that each have a database, and so survives any minority losing their disks. | Arch, promise 1; consensus | The recorder, [forked-log](bugs/forked-log.md), [stop-during-first-recovery](bugs/stop-during-first-recovery.md) | Held in the record and in those tests. |
| D41 | An acknowledged commit survives a power cut on all members, and the group resumes once all are up, unless it is short of its size and has warned of that. [Amended](group-size.md). | Arch, promise 1; ops, "When something fails" | The recorder, [copy-put-back-in-place](bugs/copy-put-back-in-place.md), [crash-during-a-rewrite-discards-the-database](bugs/crash-during-a-rewrite-discards-the-database.md) | Held in the record and in those tests. |
| D42 | Members that restart without a reboot are trusted, so that a bare majority of them resumes, also if one of it is behind the log. | ops, "Watch it"; consensus | The recorder, [donor-waits-for-a-commit](bugs/donor-waits-for-a-commit.md), [row-data-passes-for-a-frame](bugs/row-data-passes-for-a-frame.md), [crash-during-a-rewrite-discards-the-database](bugs/crash-during-a-rewrite-discards-the-database.md) | **Broken**: [failing-commit-waits-for-a-dead-member](bugs/failing-commit-waits-for-a-dead-member.md), as one record showed. |
| D43 | A copy of a database that was not shut down is never used without `interlock accept-copy`. | ops, "A copy that may be torn" | The recorder, [copy-put-back-in-place](bugs/copy-put-back-in-place.md) | Held in the record and in those tests. |
| D44 | A state transfer gives a right database, also if it is interrupted, resumed or moved to another donor. | ops; transfer | The recorder, [stop-during-first-recovery](bugs/stop-during-first-recovery.md) | Held in the record and in those tests. |
| D45 | A damaged log is reported and fetched again, and never served. | Arch, `logstore`; peer | The recorder, [log-that-lost-its-end](bugs/log-that-lost-its-end.md) | Held in the record and in those tests. |
| D46 | A member whose PostgreSQL crashes or hangs, or whose disk is full or fails to flush, comes back by itself once the cause is gone. | ops, "When something fails" | The recorder, [failing-member-never-heals](bugs/failing-member-never-heals.md), [hung-applier-is-never-ended](bugs/hung-applier-is-never-ended.md), [crashing-commit-needs-an-operator](bugs/crashing-commit-needs-an-operator.md) | Held in the record and in those tests. |
| D47 | Members can be added, removed and replaced while the group runs, and a removed one is never heard again. | ops, "Change it" | The recorder, [removed-member-receives-data](bugs/removed-member-receives-data.md) | Held in the record and in those tests. |
| D48 | A backup holds every commit acknowledged before it began. | ops, "Back up and restore" | `operations::operator::a_backup_taken_under_load_becomes_a_new_group` | Held in those tests. |
| D49 | A forced recovery goes on from the longest log among the survivors. | ops, "A majority is gone for good" | [database-ahead-of-its-log](bugs/database-ahead-of-its-log.md) | Held in those tests. |
| D50 | `interlock check` names whatever differs between members. | ops, "Comparing the members" | [check-misses-differences](bugs/check-misses-differences.md) | Held in those tests. |
| D51 | No PostgreSQL outlives its member. | Arch, `member` | `faults::supervision::postgres_dies_with_its_member_and_leaves_nothing_in_the_way` | Held in those tests. |

### Liveness

| | Promise | Source | Checked by | Verdict |
|---|---|---|---|---|
| D52 | Nothing waits for the slowest member, and no memory depends on it. | Arch, invariants | The recorder, [hung-member-keeps-its-locks](bugs/hung-member-keeps-its-locks.md) | **Broken**: [majority-waits-for-a-transfer](bugs/majority-waits-for-a-transfer.md), [failing-commit-waits-for-a-dead-member](bugs/failing-commit-waits-for-a-dead-member.md), as records showed. |
| D53 | Once the faults end, every member is online again by itself, or its status says what an operator must do. | ops, "When something fails" and "Stalls" | The recorder, [donor-waits-for-a-commit](bugs/donor-waits-for-a-commit.md), [vouch-changes-nothing](bugs/vouch-changes-nothing.md) | Held in the record and in those tests. |
| D54 | No client waits for ever once the group is well, and no job, fence or reservation outlives its client. | replicator; jobs | The recorder, [job-outlives-its-client](bugs/job-outlives-its-client.md) | Held in the record and in those tests. |
| D55 | No member panics or exits, and no PostgreSQL crashes, whatever clients, peers and disks do. | Arch, `wire`; peer, "Frames"; SECURITY.md | The recorder, [failing-member-never-heals](bugs/failing-member-never-heals.md), [crashing-commit-needs-an-operator](bugs/crashing-commit-needs-an-operator.md) | Held in the record and in those tests. |
| D56 | A transaction that is not `local` is at most the staleness bound behind. | replicator, "Flow control" | The recorder, [far-member-serves-stale-reads](bugs/far-member-serves-stale-reads.md) | Held in the record and in that test. |
| D57 | On SIGTERM a member lets transactions under way finish, and `can-stop` fails if the group would stop without it. | ops, "Change it" | [can-stop-agrees-too-soon](bugs/can-stop-agrees-too-soon.md), [commit-is-denied](bugs/commit-is-denied.md) | Held in those tests. |

### Security

| | Promise | Source | Checked by | Verdict |
|---|---|---|---|---|
| D58 | Nobody can read or change what they have no right to, also through a pooled backend or a function that members run again. | SECURITY.md; Arch, invariants | [insert-only-role-becomes-superuser](bugs/insert-only-role-becomes-superuser.md), [tenant-sees-another-tenants-rows](bugs/tenant-sees-another-tenants-rows.md), [new-field-rebuilds-by-another-path](bugs/new-field-rebuilds-by-another-path.md), [late-build-runs-a-strangers-code](bugs/late-build-runs-a-strangers-code.md), [late-build-goes-by-the-authors-path](bugs/late-build-goes-by-the-authors-path.md), [concurrent-build-adds-public-to-the-path](bugs/concurrent-build-adds-public-to-the-path.md) | Held in those tests. |
| D59 | No role that is not a superuser can make members differ, break a constraint or lose an acknowledged commit. | SECURITY.md | [name-resolved-twice](bugs/name-resolved-twice.md), [uncaptured-write-commits-on-one-member](bugs/uncaptured-write-commits-on-one-member.md), [key-depends-on-the-role](bugs/key-depends-on-the-role.md) | Held in those tests. |
| D60 | No role can stop the group in a way that outlasts its session. | SECURITY.md | [one-insert-stops-every-member](bugs/one-insert-stops-every-member.md), [owner-locks-everybody-out](bugs/owner-locks-everybody-out.md), [applier-calls-a-users-function](bugs/applier-calls-a-users-function.md) | Held in those tests. |
| D61 | Nobody can deny service without logging in. | SECURITY.md | Nothing as a whole | Not checked. One way is mended: [strangers-use-all-descriptors](bugs/strangers-use-all-descriptors.md). |
| D62 | A changed password or role counts at once on every member, and a member that is recovering lets nobody in. | gateway, "Logging in"; ops, "Stalls" | [withdrawn-password-writes](bugs/withdrawn-password-writes.md) | Held in those tests. |
| D63 | `interlock.terminate_sessions`, and dropping a role, end its sessions on every member. | ops, "Lock a role out"; diffs | `clients::terminations` | Held in those tests. |
| D64 | Members accept only peers with a certificate of the group for that member, and without TLS use only loopback. | peer, "Handshake" | Only its authors' tests, in `crates/peer/tests/groups/strangers.rs` | Not checked. |
| D65 | The HTTP port, and the log at its default level, show no row data. | ops, "Watch it" | [error-text-discards-database](bugs/error-text-discards-database.md) | Held in those tests. |

## The last record

The newest is [the final check](independent-check.md#the-final-check). The verdicts above come from the records below.

**At `eb2996e4`,** on a release build: eleven runs of the recorder in every mode, with 231 faults and 159,434 acknowledged commits, and no violation. One `COMMIT` got a `40001` that is not explained.
The recorder asks less of optimistic transactions than it did of the former default. A review found that a rename could let two writers of a row commit, which no record showed. That is mended. Two short runs at `f8f0675b`, just before that mend, had no violation either. [The details](independent-check.md#a-second-check-at-eb2996e4).

At `0e0450ca`, on the release build: seven runs of the recorder with 138 faults and 93,093 acknowledged commits, and `interlock verify` in every mode. None lost a commit or sold a seat twice.
Three of the recorder's runs **failed:** two by its own faults, and one because a rival failed a `COMMIT`. Later runs found [another such way](bugs/own-row-lock-passes-a-holder.md). Both are mended. [The details](independent-check.md#every-mode-at-0e0450ca). The records below are of the former default.

At `5ebb7f5`, on the release build: 17 runs with 398 faults, 638,040 transactions and 348,224 acknowledged commits, and no violation. Nor had a run with 17 real drivers one, at `12d1da5`. [The details](independent-check.md#at-5ebb7f5).
[The recorder of corner cases](../tools/audit/corners/README.md), which sends the requests and faults behind some newer bugs, found none either.

At `a68a482` one set of runs passed. Of a second, with new seeds, two runs **failed**: one by [sales that stood](bugs/failing-commit-waits-for-a-dead-member.md), and one by an exception of the recorder's own. Testers found 17 bugs in that code, and no record showed any of them.

At `a269bf9`, on a very busy machine, two runs **failed**. In one nothing committed for 18 s while two members had no database, which counts against B17 and D52. In the other the recorder raised an exception of its own.
Testers found 17 more bugs in that code, and no record showed any of them.

Between `56e0287` and `f423d14`, seven runs **failed**. One showed [a wrong answer](bugs/bitmap-scan-misses-a-new-page.md), two [a false `23505`](bugs/own-row-gets-a-duplicate-error.md), one a false alarm, and one
[a group that stayed down](bugs/accepted-copy-is-forgotten.md). Those are mended. Two showed [sales that stood](bugs/failing-commit-waits-for-a-dead-member.md), which is open.

At `687624a`, on a very busy machine, one run **failed**: nothing committed for 20 s while two members fetched the database. That counts against B17 and D52, and is not mended.

The record at `945cb8a` had five failing runs. Two of them pass now for reasons that are no evidence of a fix:

- An alarm against B7, B13, B14, D44 and D45 [was false](bugs/donor-line-speaks-of-a-void.md), and was ended by rewording a log line.
- The check of D34 now excuses [the `40001` beside an `ALTER SEQUENCE`](bugs/leased-value-loses-to-an-open-change.md), because that error's detail was corrected.

[The journal](independent-check.md#repeated-after-the-fixes-for-correctness) has all the records.

## Where the documents weaken the customer's promises

A documented exception still breaks the promise as the customer worded it. Only those that have an open bug count in the verdicts above.

| Promise | Exception | Where |
|---|---|---|
| B1, B2 | An operator can void a commit that was acknowledged, vouch for an old disk, accept a torn copy or force a recovery. Each command says so. | Arch; ops |
| B2, B5, B7 | A table's file that is written over while PostgreSQL runs is served until that is noticed, and it is not always. | Arch; [journal](bugs/file-written-while-postgres-runs.md) |
| B2, B15 | With `disk_never_rolled_back`, an old disk that is put back across a reboot is trusted. | Arch; ops |
| B2, B15 | A machine that is restored with its memory is trusted. So is a disk left behind with its witness, until a member that knows of its later life tells it. | Arch; consensus, "Limits" |
| B2, B12, B15 | In a group that has grown beyond its size, snapshots from when it was whole and smaller serve as the group that they remember. | Arch; consensus, "Limits" |
| B3 | With `interlock.locking` on, both writers commit at READ COMMITTED, and a value that was read without a lock and written back can overwrite another's update. | Arch; apps |
| B5, D4 | An optimistic write takes no row lock, and a member that is cut off holds no table lock. Neither guards work on a second connection. | apps, "Row locks"; [journal](bugs/locks-that-do-not-meet.md) |
| B5 | Write skew is allowed: a seat needs a constraint, a common row or a lock. | apps, "Write skew" |
| B8 | The statements within a function count as one, and a pipelined transaction counts as begun once its messages have arrived. | apps; diffs |
| B11 | A client that connects with `local` may go back in time when it fails over. | apps, "What a read sees" |
| B11, B17 | asyncpg 0.27 and Postgres.js 3.4.7 do not move on from a member that turns them away, nor from a PostgreSQL that does. | apps, "Failover" |
| B14, D23 | Among equal rows, `SKIP LOCKED` can get `40001`. | diffs; defects |
| B15 | After a power cut on all, a member that has not caught up votes, and may lead. | Arch, promise 6 |
| B15 | A member without a database votes in elections. | Arch; consensus, "A log without a database" |
| B17 | With one machine dead, a reboot of enough others stops the group until an operator vouches. | ops, "Too many restarted at once" |
| B17 | No write commits while the majority needs a member whose state transfer is not whole. A member that applies too slowly now ends up in such a transfer. | defects; ops, "Sizing" |
| B17 | A member that applies slowly slows every lock queue that its clients stand in, for a few seconds, or for good if the others are not much faster. A job keeps its tables while too few members finish it. | defects |
| B17, D60 | A role that has logged in can stall all writes for as long as its session lasts. | SECURITY.md |
| B20 | With data that is far larger than memory, catching up may never end. An hour's outage was run at 24,000 a second, and never at 800 GB. | [scenario-runs](scenario-runs.md); README |

### What the documents have taken back since `ed69019`

Each is the price of a fix, or a limit that had not been written down.

| Promise | Now | Why |
|---|---|---|
| B11 | Two old drivers are excepted from "the driver moves on". | [old-drivers-stop-at-a-refusal](bugs/old-drivers-stop-at-a-refusal.md) |
| B2, B4 | For optimistic transactions, a few libraries are excepted from "any driver works", and psycopg 3 from "on the same connection" after one kind of pipeline. | [knex-confirms-a-lost-commit](bugs/knex-confirms-a-lost-commit.md), [psycopg-gets-out-of-step](bugs/psycopg-gets-out-of-step.md), [prisma-6-runs-out-of-connections](bugs/prisma-6-runs-out-of-connections.md) |
| D10 | More differences are listed. Every `UPDATE` needs the right to call its indexes' functions. A prepared statement may be refused after a change of encoding, and so is a function in C that draws from a sequence itself. | [insert-only-role-becomes-superuser](bugs/insert-only-role-becomes-superuser.md), [prepared-statement-changes-its-text](bugs/prepared-statement-changes-its-text.md), [autoinc-repeats-numbers](bugs/autoinc-repeats-numbers.md) |
| D10, D35 | A `STABLE` function that writes in its `WITH` is refused. | [inlined-write-repeats-a-number](bugs/inlined-write-repeats-a-number.md) |
| D10 | `ALTER SEQUENCE` gives `40001` to other members' writers, and a `setval` to a higher constant may get it. | [renumbering-repeats-a-number](bugs/renumbering-repeats-a-number.md), [range-reserved-under-another-connections-lock](bugs/range-reserved-under-another-connections-lock.md) |
| D23, D34 | `SKIP LOCKED` among equal rows may get `40001`. | [skip-locked-sells-out-among-equal-rows](bugs/skip-locked-sells-out-among-equal-rows.md) |
| D27, D34 | A member that is 3 s behind loses its advisory locks if others want them. It used to keep them. | [hung-member-keeps-its-locks](bugs/hung-member-keeps-its-locks.md) |
| D10 | A write in a block that the member has rolled back gets `40001` once more, and not `25P02`. A temporary row may not name an object that its transaction created. | [driver-swallows-a-conflict](bugs/driver-swallows-a-conflict.md), [temporary-row-names-a-new-table](bugs/temporary-row-names-a-new-table.md) |
| D10 | `txid_status()` and `pg_xact_status()` are refused, and a query that calls a user's function gets no parallel workers. | [local-status-denies-a-commit](bugs/local-status-denies-a-commit.md), [parallel-worker-reads-unseen](bugs/parallel-worker-reads-unseen.md) |
| None | `interlock.load_balance=on` no longer deals out logins, so clients that all begin with one host stay there. | [logins-refused-for-balance](bugs/logins-refused-for-balance.md) |

## The promises of later features

D187 to D205 state what the pages on these features say. [The final check](independent-check.md#the-final-check) has the records, and what they leave out.

| Promises | Tests in `tests/groups` | Checked independently |
|---|---|---|
| D187, D188 | `transactions::lane`, `lane_backend`, `lane_locks` and `lane_rules` | By the recorder, with clients whose transactions fit a lane, and by stories. A lane can give needless errors that a backend does not. |
| D189, D190 | `feed::failover` and `slots` | By the recorder, with `wal2json`. |
| D191, D192 | `feed::subscriptions` and `slots` | Not in a record. A plain subscriber followed one rolling upgrade at `182905ce`. No slot was lost. |
| D193, D194 | `feed::moving_in` | Only by stories, at `182905ce`. |
| D195 | `operations::eject` | Only by stories, at `182905ce`. |
| D196, D197 | `operations::rolling_upgrades` | By the recorder, between two builds of format 8. So it finalized nothing. |
| D198 | `operations::upgrades` | By the recorder, for format 8 only. |
| D199 to D202 | `operations::archive` | Only D199, by two restores at `182905ce`. |
| D203, D204, D205 | `clients::maintenance_databases`, `clients::addresses` and `ddl::pg_cron` | Only by stories. |
