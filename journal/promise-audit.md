# An audit of the promises

[The manual](../docs/promises.md) has today's promises. This is the audit of all 206 about safety, errors, locks, recovery, liveness and security, as worded at `b3742c03`. Speed is left out.
B numbers are the customer's, and D numbers the documents'. Each is one sentence that a test can refute. One that is not kept is marked as broken, and never reworded for that.

| Verdict | Promises | Meaning |
|---|--:|---|
| **Broken** | 39 | A [known issue](../README.md#known-issues), a [limit](../docs/limits.md) or a [defect](../docs/known-defects.md) breaks it, however rarely. |
| Held | 61 | The last record had no violation of it, and no open bug is known. Most mended bugs never showed in a record. |
| No known bug | 95 | No record covers it. Only tests do, and perhaps only a part of it. |
| Not checked | 11 | No open bug is known, and no check of it as a whole was found. |

**The last record** is that of [`3972d20b`](independent-check.md): 28 runs in all modes, with 561 faults and 440,656 acknowledged commits. None was lost. **Five runs failed,** all for what the checker takes for known issues.
It says nothing of later code. Its recorder is not part of this repository; [`interlock verify`](../tools/verify/README.md) and `make audit` are of its kind. [The journal](independent-check.md) has all earlier records.

**A test** is one in `tests/groups`, a module there on that subject, or a mended bug whose entry names one. Those from D66 on were matched by their names and descriptions. None was run for this list.

Sources: *needs* is the customer's statement of needs, and *later* the customer's later words. *Arch* is [ARCHITECTURE.md](../ARCHITECTURE.md), *changes* [CHANGELOG.md](../CHANGELOG.md), *apps* [applications.md](../docs/applications.md),
*diffs* [differences.md](../docs/differences.md), *ops* [operations.md](../docs/operations.md), *upgrading* [upgrading.md](../docs/upgrading.md), *tools* [tools.md](../docs/tools.md) and *defects* [known-defects.md](../docs/known-defects.md).
The name of a crate or a module stands for its README. *Row locks*, without quotes, is that of `crates/extension/src/locks`.

## The customer's promises

### Commits

| | Promise | Source | A test | Verdict |
|---|---|---|---|---|
| B1 | A commit that was acknowledged is stored on a majority, and survives any minority of members crashing, restarting or being cut off. | needs, promise 1 | [log-that-lost-its-end](bugs/log-that-lost-its-end.md) | **Broken:** [machine-goes-back-with-its-memory](bugs/machine-goes-back-with-its-memory.md), [order-gives-up-commits](bugs/order-gives-up-commits.md). |
| B2 | Data that was confirmed as saved is never lost: no paid booking vanishes. | later; needs, prose | [driver-confirms-a-lost-sale](bugs/driver-confirms-a-lost-sale.md) | **Broken:** [failed-commit-passes-for-a-sale](bugs/failed-commit-passes-for-a-sale.md), [locking-mode-overwrites-a-sale](bugs/locking-mode-overwrites-a-sale.md), [machine-goes-back-with-its-memory](bugs/machine-goes-back-with-its-memory.md), [file-written-while-postgres-runs](bugs/file-written-while-postgres-runs.md), [order-gives-up-commits](bugs/order-gives-up-commits.md), [stale-reader-misses-a-sale](bugs/stale-reader-misses-a-sale.md), [disk-drops-the-evidence](bugs/disk-drops-the-evidence.md). |
| B3 | Two concurrent transactions that wrote any of the same rows never both commit. | needs, promise 2 | `transactions::first_writer` | **Broken:** [locking-mode-overwrites-a-sale](bugs/locking-mode-overwrites-a-sale.md). |
| B4 | The loser receives an explicit abort, and never a success with its writes missing. | needs, promise 2 | [driver-confirms-a-lost-sale](bugs/driver-confirms-a-lost-sale.md) | **Broken:** [failed-commit-passes-for-a-sale](bugs/failed-commit-passes-for-a-sale.md), [deferred-trigger-fails-a-commit](bugs/deferred-trigger-fails-a-commit.md). |
| B5 | No seat is sold twice. | needs, prose | [indexes-swap-names](bugs/indexes-swap-names.md) | **Broken:** [locking-mode-overwrites-a-sale](bugs/locking-mode-overwrites-a-sale.md), [file-written-while-postgres-runs](bugs/file-written-while-postgres-runs.md), [optimistic-write-guards-nothing](bugs/optimistic-write-guards-nothing.md), [stale-reader-misses-a-sale](bugs/stale-reader-misses-a-sale.md). |
| B6 | Every member applies committed transactions in one identical order, and reaches the same verdict on each. | needs, promise 3 and prose | | Held. |
| B7 | After writes stop, all members hold identical data. | needs, promise 3 | [damaged-wal](bugs/damaged-wal.md) | **Broken:** [machine-goes-back-with-its-memory](bugs/machine-goes-back-with-its-memory.md), [file-written-while-postgres-runs](bugs/file-written-while-postgres-runs.md), [disk-drops-the-evidence](bugs/disk-drops-the-evidence.md). |

### Reads

| | Promise | Source | A test | Verdict |
|---|---|---|---|---|
| B8 | A read that is requested as synchronized reflects every commit acknowledged before it began. | needs, promise 4 | [read-older-than-its-barrier](bugs/read-older-than-its-barrier.md) | **Broken:** [machine-goes-back-with-its-memory](bugs/machine-goes-back-with-its-memory.md), [file-written-while-postgres-runs](bugs/file-written-while-postgres-runs.md), [a stale last value](smaller-defects.md#wrong-answers). |
| B9 | No read shows uncommitted data. | needs, promise 4 | | Held. |
| B10 | Reads never go backward on one connection. | needs, promise 4 | | Held. |
| B11 | A client can fail over to any surviving member without losing or contradicting committed data. | needs, first sentence | [founders-old-disk](bugs/founders-old-disk.md) | **Broken:** [machine-goes-back-with-its-memory](bugs/machine-goes-back-with-its-memory.md), [stale-reader-misses-a-sale](bugs/stale-reader-misses-a-sale.md), [local-numbers-pass-for-the-groups](bugs/local-numbers-pass-for-the-groups.md), [old-drivers-stop-at-a-refusal](bugs/old-drivers-stop-at-a-refusal.md), [two old drivers](../README.md#known-issues). |

### Faults

| | Promise | Source | A test | Verdict |
|---|---|---|---|---|
| B12 | A minority side refuses writes. | needs, promise 5 | [founders-old-disk](bugs/founders-old-disk.md) | **Broken:** [machine-goes-back-with-its-memory](bugs/machine-goes-back-with-its-memory.md). |
| B13 | A member that is lagging or recovering throttles or rejects writes rather than diverging. | needs, promise 5 | [damaged-wal](bugs/damaged-wal.md) | Held. |
| B14 | Killing, pausing, cutting off or restarting a node may cost time, but never a right answer. | later | [commit-is-denied](bugs/commit-is-denied.md) | **Broken:** [failed-commit-passes-for-a-sale](bugs/failed-commit-passes-for-a-sale.md), [stale-reader-misses-a-sale](bugs/stale-reader-misses-a-sale.md), [local-numbers-pass-for-the-groups](bugs/local-numbers-pass-for-the-groups.md). |
| B15 | A node that comes back with an old or empty disk catches up before it votes or answers. | later | [copy-put-back-in-place](bugs/copy-put-back-in-place.md) | **Broken:** [machine-goes-back-with-its-memory](bugs/machine-goes-back-with-its-memory.md). |
| B16 | Every member that is well accepts writes. | needs, first sentence | [distant-keys-overflow-gist](bugs/distant-keys-overflow-gist.md) | **Broken:** [lost-trial-holds-up-sales](bugs/lost-trial-holds-up-sales.md), [stubborn-statement-takes-its-member-out](bugs/stubborn-statement-takes-its-member-out.md), [index-is-set-aside](bugs/index-is-set-aside.md), [clock-step-passes-for-a-tools-write](bugs/clock-step-passes-for-a-tools-write.md). |
| B17 | Sales do not stop because one server is slow or dead. | needs, prose | [large-packets-lost](bugs/large-packets-lost.md) | **Broken:** [one-dead-server-after-a-power-cut](bugs/one-dead-server-after-a-power-cut.md), [failing-commit-waits-for-a-dead-member](bugs/failing-commit-waits-for-a-dead-member.md), [majority-waits-for-a-transfer](bugs/majority-waits-for-a-transfer.md), [unfinished-job-keeps-its-tables](bugs/unfinished-job-keeps-its-tables.md), [power-cut-costs-a-scan](bugs/power-cut-costs-a-scan.md), [slow-commit-delays-later-ones](bugs/slow-commit-delays-later-ones.md), [slow-member-slows-its-lock-queues](bugs/slow-member-slows-its-lock-queues.md). |

### The three failures at scale

| | Promise | Source | A test | Verdict |
|---|---|---|---|---|
| B18 | A member that applies 20% slower than its peers causes no growing backlog of stale reads and conflicts, and no memory that grows until it is evicted. | needs | [slow-member-fills-its-disk](bugs/slow-member-fills-its-disk.md) | No known bug. |
| B19 | A seat map that gets 500 transactions a second from every member causes no storm of aborts or retries. | needs | | Not checked at that rate. |
| B20 | A member that rejoins after an hour transfers state and catches up while 30,000 writes a second keep arriving. | needs | | Not checked. [The nearest run](separate-machine-runs.md) was slower, and of an older build. |

## The documents' promises

### Isolation and constraints

| | Promise | Source | A test | Verdict |
|---|---|---|---|---|
| D1 | Every snapshot is a prefix of the one order of commits, and by default each statement has its own. | Arch, invariants; apps, "Four ways" and "What a read sees" | [table-lock-in-a-function-moves-its-callers-snapshot](bugs/table-lock-in-a-function-moves-its-callers-snapshot.md) | Held. [Reworded](#promises-that-became-weaker). |
| D2 | A transaction sees every commit that its own member has acknowledged. | apps, "What a read sees" | [read-older-than-its-barrier](bugs/read-older-than-its-barrier.md) | Held. |
| D3 | The first transaction of a connection sees every commit acknowledged anywhere, unless it asks for `local`. | Arch, promise 7; apps | | Held. |
| D4 | Whatever commits in the default mode could have committed on PostgreSQL at READ COMMITTED, and otherwise the answer is `40001`. | Arch, promise 8; apps, "Programs written for READ COMMITTED" | [lock-leaves-no-claim](bugs/lock-leaves-no-claim.md) | Held. [Reworded](#promises-that-became-weaker). |
| D5 | Unique and exclusion constraints hold across members. | apps, "Write skew" | [reset-of-isolation-loses-a-claim](bugs/reset-of-isolation-loses-a-claim.md) | **Broken:** [falsely-immutable-function-breaks-its-index](bugs/falsely-immutable-function-breaks-its-index.md). |
| D6 | Foreign keys hold across members. | apps, "Write skew" | | Held. |
| D7 | A transaction of any size, with or without schema changes, commits everywhere or nowhere, and no snapshot sees half of it. | Arch, "job"; diffs, "Schema changes" | [schema-change-commits-on-one-member](bugs/schema-change-commits-on-one-member.md) | Held. |
| D8 | An index that is valid holds every row, and a unique one that was built `CONCURRENTLY` is unique. | diffs, "Schema changes" | [replay-uses-another-roles-function](bugs/replay-uses-another-roles-function.md) | **Broken:** [falsely-immutable-function-breaks-its-index](bugs/falsely-immutable-function-breaks-its-index.md). |
| D9 | A statement is replicated correctly, or refused with `0A000` and changes nothing. | Arch, invariants; diffs | [uncaptured-write-commits-on-one-member](bugs/uncaptured-write-commits-on-one-member.md) | No known bug. |
| D10 | Apart from the listed differences, SQL, types and errors are PostgreSQL's. | diffs, first sentence | [upsert-gets-a-duplicate-error](bugs/upsert-gets-a-duplicate-error.md) | **Broken:** [plain-error-passes-for-a-lost-chain](bugs/plain-error-passes-for-a-lost-chain.md), [reset-of-a-counter-starves](bugs/reset-of-a-counter-starves.md), [waiters-for-a-row-fill-the-pool](bugs/waiters-for-a-row-fill-the-pool.md), [index-is-set-aside](bugs/index-is-set-aside.md), [concurrent-reindex-rolls-back-a-reader](bugs/concurrent-reindex-rolls-back-a-reader.md), [very-large-load-holds-up-its-table](bugs/very-large-load-holds-up-its-table.md), [rows-without-a-key-wait-needlessly](bugs/rows-without-a-key-wait-needlessly.md), [unique-values-wait-needlessly](bugs/unique-values-wait-needlessly.md), [advisory-queue-is-not-reordered](bugs/advisory-queue-is-not-reordered.md), [true-error-waits-for-the-retry](bugs/true-error-waits-for-the-retry.md). |

### What an error means

| | Promise | Source | A test | Verdict |
|---|---|---|---|---|
| D11 | After `40001`, `40P01`, `25006`, `57P03`, `57P01`, `08006`, `57014`, `58000` or `0A000`, the transaction did not commit, though a `CONCURRENTLY` command may leave something behind; only `08007` or a connection that closes during `COMMIT` leaves that unknown. | apps, "What each error means"; diffs, "Schema changes" | [commit-is-denied](bugs/commit-is-denied.md) | Held. [Reworded](#promises-that-became-weaker). |
| D12 | After `53000` nothing of the transaction has run. | apps; diffs, "Overload" | [commit-is-denied](bugs/commit-is-denied.md) | Held. |
| D13 | An error concerns the transaction in which it arose: an earlier `COMMIT` in the same query string or pipeline stands, and what a `ROLLBACK` ended stays undone. | apps, "What each error means" | | No known bug. |
| D14 | After an error a pipeline skips the rest up to its Sync, `COMMIT` included, and no part of a failed block commits by itself. | apps, "Fewer round trips"; gateway, "Endings" | | Held. |
| D15 | A transaction is run again only if its client has seen nothing of it, and it takes effect at most once. | Arch, gateway's invariant; apps, "Retries" | [query-string-resumes-at-the-wrong-place](bugs/query-string-resumes-at-the-wrong-place.md) | Held. |
| D16 | The commits of a procedure that fails later stay, each once, and no error then says that nothing has committed. | diffs, "Transactions"; gateway, "Commits in place" | | Held. |
| D17 | `interlock.outcome` answers `committed` or `aborted` truly and finally, on any member, so that a transaction can be run again after `aborted`. | apps, "Unanswered commits" | | **Broken:** [order-gives-up-commits](bugs/order-gives-up-commits.md). |
| D18 | `interlock.outcome` says `unknown` only of a name that is old, altered or from another group, or that may have been given up by a restore, a forced recovery, a `vouch`, an `accept-copy`, a `void` on an order, or data lost on a majority. | apps, "Unanswered commits" | | **Broken as first worded:** [order-gives-up-commits](bugs/order-gives-up-commits.md). [Reworded](#promises-that-became-weaker). |
| D19 | Only a commit that no member can apply is voided, with all its writes, and without an operator only if no client can have seen it. | ops, "No member can apply a commit" | [refilled-member-blocks-a-void](bugs/refilled-member-blocks-a-void.md) | **Broken:** [failing-commit-waits-for-a-dead-member](bugs/failing-commit-waits-for-a-dead-member.md). No commit was voided wrongly. |
| D20 | A forced void leaves no constraint broken. | ops, "No member can apply a commit" | `faults::voiding::an_order_also_voids_what_passed_a_constraint_thanks_to_the_commit` | No known bug. |

### Locks

| | Promise | Source | A test | Verdict |
|---|---|---|---|---|
| D21 | Holders of `SELECT ... FOR`, in all four of its modes, wait for one another across the group, and of two that conflict and overlap, at most one commits. | apps, "Row locks" | [holder-is-not-told](bugs/holder-is-not-told.md) | Held. |
| D22 | A waiter for a row goes on with a snapshot that has the holder's commit, or gets `40001`. | apps, "Row locks" | | Held. |
| D23 | `SKIP LOCKED` and `NOWAIT` work as in PostgreSQL: a job is committed by one worker, and only rows that are locked are skipped, though among equal rows of a table without a key the answer may be `40001`. | apps, "Row locks"; diffs, "Rows and constraints" | [skip-locked-sells-out-among-equal-rows](bugs/skip-locked-sells-out-among-equal-rows.md) | **Broken:** [skip-locked-asks-for-each-row](bugs/skip-locked-asks-for-each-row.md), [very-large-load-holds-up-its-table](bugs/very-large-load-holds-up-its-table.md), [rows-without-a-key-wait-needlessly](bugs/rows-without-a-key-wait-needlessly.md). [Reworded](#promises-that-became-weaker). |
| D24 | Advisory locks hold across the group in all their forms, and of two holders that conflict and overlap, at most one commits. | diffs, "Advisory locks"; locks | [every-caller-gets-the-advisory-lock](bugs/every-caller-gets-the-advisory-lock.md) | Held. |
| D25 | The holder of an advisory lock sees all that earlier holders did under it, also through another connection, or its writes get `40001`. | locks, "A lock's life" | [next-holder-misses-the-last](bugs/next-holder-misses-the-last.md) | Held. |
| D26 | A lock that is lost can cost a `40001` or a session, and never a wrong commit. | locks, first paragraph and "Failures" | [holder-is-not-told](bugs/holder-is-not-told.md) | Held. |
| D27 | When the lock manager or the leader changes, other members lose no lock and see no error, unless the leader is out of service and the lead cannot be moved for 1.5 s. | locks, "Failures"; apps, "Locking" | [slow-leader-evicts-the-healthy](bugs/slow-leader-evicts-the-healthy.md) | Held. The exception has gone. [Reworded](#promises-that-became-weaker). |
| D28 | Locks end with their holders: a dead member's within a second, and a client's when it goes. | locks, "Failures" | [hung-member-keeps-its-locks](bugs/hung-member-keeps-its-locks.md) | Held. |
| D29 | Deadlocks are found across members, and end in `40P01`. | diffs, "Advisory locks"; locks, "Deadlocks" | [deadlock-never-found](bugs/deadlock-never-found.md) | Held. |

### With `interlock.locking` on

| | Promise | Source | A test | Verdict |
|---|---|---|---|---|
| D30 | READ COMMITTED is real: the second writer of a row waits and then works on the first one's result, so `SET n = n + 1` loses nothing. | apps, "Locking" | [rows-fetched-ahead](bugs/rows-fetched-ahead.md) | Held. |
| D31 | Every statement sees all commits that were acknowledged anywhere before it. | apps, "Locking" | | **Broken:** [later-statement-misses-a-new-name](bugs/later-statement-misses-a-new-name.md). |
| D32 | Every statement sees all that the earlier holders of its locks committed. | apps, "Locking" | [next-holder-misses-the-last](bugs/next-holder-misses-the-last.md) | Held. |
| D33 | Two concurrent REPEATABLE READ transactions that wrote the same row never both commit. | Arch, "Promises" | | Held. |
| D34 | At READ COMMITTED, `40001` comes only for the listed causes: a fault, a schema change or table lock, a full pool, a bulk statement, a transaction past 131,072 locks, a row that moved to another partition, or a key that is not locked. | apps, "Locking"; diffs, "Schema changes" | [many-ranges-lose-to-a-stranger](bugs/many-ranges-lose-to-a-stranger.md) | **Broken:** [unique-values-wait-needlessly](bugs/unique-values-wait-needlessly.md). The 131,072 locks are no cause any more. [Reworded](#promises-that-became-weaker). |

### Sessions, sequences and notifications

| | Promise | Source | A test | Verdict |
|---|---|---|---|---|
| D35 | A sequence never gives the same value twice, on any member and across any fault, unless `setval`, `RESTART` or `CYCLE` asks for that. | diffs, "Sequences"; sequences; changes | [autoinc-repeats-numbers](bugs/autoinc-repeats-numbers.md) | **Broken as first worded:** [old-maximum-sets-back-an-untied-sequence](bugs/old-maximum-sets-back-an-untied-sequence.md). [Reworded](#promises-that-became-weaker). |
| D36 | Listeners on every member hear each committed notification once, in commit order, and no other. | diffs, "Notifications" | [notifications-vanish](bugs/notifications-vanish.md) | Held. |
| D37 | Settings, the role, prepared statements, `currval` and `lastval` follow a client from backend to backend and through a rerun, and reach no other client. | diffs, "Sessions"; gateway | [client-inherits-a-statement](bugs/client-inherits-a-statement.md) | **Broken:** [a granted setting is dropped](smaller-defects.md#wrong-answers). |
| D38 | A session is moved only in place of the first statement of a transaction, which has not run, and never if it keeps its backend or has `interlock.load_balance=off`. | apps, "Spreading clients" | [commit-is-denied](bugs/commit-is-denied.md) | Held. |
| D39 | A cancel or a pre-emption hits only the transaction that it was meant for. | gateway, "Cancel and pre-emption" | [late-timeout-strikes-next-client](bugs/late-timeout-strikes-next-client.md) | Held. |

### Recovery

| | Promise | Source | A test | Verdict |
|---|---|---|---|---|
| D40 | An acknowledged commit is flushed on a majority that each have a database, and so survives any minority losing their disks. | Arch, promise 1; consensus | [forked-log](bugs/forked-log.md) | **Broken:** [machine-goes-back-with-its-memory](bugs/machine-goes-back-with-its-memory.md). |
| D41 | An acknowledged commit survives a power cut on all members, and the group resumes once all are up, unless it is short of its size and has warned of that. | Arch, promise 1; ops, "When something fails" and "The group's size" | [copy-put-back-in-place](bugs/copy-put-back-in-place.md) | Held. [Reworded](#promises-that-became-weaker). |
| D42 | Members that restart without a reboot are trusted, so that a bare majority of them resumes, also if one of it is behind the log. | ops, "Watch it"; consensus | [donor-waits-for-a-commit](bugs/donor-waits-for-a-commit.md) | **Broken:** [failing-commit-waits-for-a-dead-member](bugs/failing-commit-waits-for-a-dead-member.md). |
| D43 | A copy of a database that was not shut down is never used without `interlock accept-copy`. | ops, "A copy that may be torn" | [copy-put-back-in-place](bugs/copy-put-back-in-place.md) | No known bug. |
| D44 | A state transfer gives a right database, also if it is interrupted, resumed or moved to another donor. | ops; transfer | [stop-during-first-recovery](bugs/stop-during-first-recovery.md) | Held. |
| D45 | A damaged log is reported and fetched again, and never served. | Arch, `logstore`; peer | [log-that-lost-its-end](bugs/log-that-lost-its-end.md) | Held. |
| D46 | A member whose PostgreSQL crashes or hangs, or whose disk is full or fails to flush, comes back by itself once the cause is gone. | ops, "When something fails" | [failing-member-never-heals](bugs/failing-member-never-heals.md) | Held. |
| D47 | Members can be added, removed and replaced while the group runs, and a removed one is never heard again. | ops, "Change it" | [removed-member-receives-data](bugs/removed-member-receives-data.md) | Held. |
| D48 | A backup holds every commit acknowledged before it began. | ops, "Back up and restore" | `operations::operator::a_backup_taken_under_load_becomes_a_new_group` | No known bug. |
| D49 | A forced recovery goes on from the longest log among the survivors. | ops, "A majority is gone for good" | [database-ahead-of-its-log](bugs/database-ahead-of-its-log.md) | No known bug. |
| D50 | `interlock check` names whatever differs between members. | ops, "Comparing the members" | [check-misses-differences](bugs/check-misses-differences.md) | No known bug. |
| D51 | No PostgreSQL outlives its member. | Arch, `member` | `faults::supervision::postgres_dies_with_its_member_and_leaves_nothing_in_the_way` | No known bug. |

### Liveness

| | Promise | Source | A test | Verdict |
|---|---|---|---|---|
| D52 | Nothing waits for the slowest member, and no memory depends on it. | Arch, invariants | [hung-member-keeps-its-locks](bugs/hung-member-keeps-its-locks.md) | **Broken:** [failing-commit-waits-for-a-dead-member](bugs/failing-commit-waits-for-a-dead-member.md), [majority-waits-for-a-transfer](bugs/majority-waits-for-a-transfer.md), [unfinished-job-keeps-its-tables](bugs/unfinished-job-keeps-its-tables.md), [slow-member-slows-its-lock-queues](bugs/slow-member-slows-its-lock-queues.md). A table lock also waits up to 3 s for each member, and a job 5 s or more. |
| D53 | Once the faults end, every member is online again by itself, or its status says what an operator must do. | ops, "When something fails" and "Stalls" | [donor-waits-for-a-commit](bugs/donor-waits-for-a-commit.md) | Held. |
| D54 | No client waits for ever once the group is well, and no job, fence or reservation outlives its client. | replicator; jobs | [job-outlives-its-client](bugs/job-outlives-its-client.md), [fence-outlives-its-member](bugs/fence-outlives-its-member.md) | Held. |
| D55 | No member panics or exits, and no PostgreSQL crashes, whatever clients, peers and disks do. | Arch, `wire`; peer, "Frames"; SECURITY.md | [failing-member-never-heals](bugs/failing-member-never-heals.md) | **Broken:** [small-allocation-ends-a-member](bugs/small-allocation-ends-a-member.md), [concurrent-build-crashes-every-member](bugs/concurrent-build-crashes-every-member.md), [a missed job beside readers that retry](../README.md#known-issues). |
| D56 | A transaction that is not `local` is at most the staleness bound behind. | replicator, "Flow control" | [far-member-serves-stale-reads](bugs/far-member-serves-stale-reads.md) | Held. |
| D57 | On SIGTERM a member lets transactions under way finish, and `can-stop` fails if the group would stop without it. | ops, "Change it" | [can-stop-agrees-too-soon](bugs/can-stop-agrees-too-soon.md) | No known bug. |

### Security

| | Promise | Source | A test | Verdict |
|---|---|---|---|---|
| D58 | Nobody can read or change what they have no right to, also through a pooled backend or a function that members run again. | SECURITY.md; Arch, invariants | [insert-only-role-becomes-superuser](bugs/insert-only-role-becomes-superuser.md) | No known bug. |
| D59 | No role that is not a superuser can make members differ, lose an acknowledged commit, or break a constraint of a table that it does not own. | SECURITY.md | [name-resolved-twice](bugs/name-resolved-twice.md) | No known bug. [Reworded](#promises-that-became-weaker). |
| D60 | No role can stop the group in a way that outlasts its session. | SECURITY.md | [one-insert-stops-every-member](bugs/one-insert-stops-every-member.md) | Held, since [full-log-and-a-dead-member-stop-sales](bugs/full-log-and-a-dead-member-stop-sales.md) was mended. |
| D61 | Nobody can deny service without logging in. | SECURITY.md | [strangers-use-all-descriptors](bugs/strangers-use-all-descriptors.md) | Not checked as a whole. It held in light floods of all three ports, without TLS. |
| D62 | A changed password or role counts at once on every member, but for a `local` login on one that cannot reach the newest commits (D181), and a member that is recovering lets nobody in over the network. | gateway, "Logging in"; ops, "Stalls" | [withdrawn-password-writes](bugs/withdrawn-password-writes.md) | No known bug. [Reworded](#promises-that-became-weaker). |
| D63 | `interlock.terminate_sessions`, and dropping a role, end its sessions on every member. | ops, "Lock a role out"; diffs | `clients::terminations` | No known bug. |
| D64 | Members accept only peers with a certificate of the group for that member, and without TLS use only loopback. | peer, "Handshake" | `crates/peer/tests/groups/strangers.rs` | No known bug. |
| D65 | The HTTP port, and the log at its default level, show no row data. | ops, "Watch it" | [error-text-discards-database](bugs/error-text-discards-database.md) | No known bug. |

## The documents' new promises

### The default mode

| | Promise | Source | A test | Verdict |
|---|---|---|---|---|
| D66 | In the default mode every statement sees every commit that was acknowledged anywhere before it began. | README; apps, "What a read sees" | `transactions::reads` | **Broken:** [later-statement-misses-a-new-name](bugs/later-statement-misses-a-new-name.md). |
| D67 | Every read is synchronized unless `interlock.consistency` is set to `auto` or `local`, so a pool never misses its own last write. | Arch, promise 4; apps, "What a read sees" | `transactions::reads` | Held. |
| D68 | In the default mode the second writer of a row waits for the first, and gets `40001` if the first commits. | apps, "Four ways" | `transactions::first_writer` | Held. |
| D69 | A transaction that writes a row which another has committed since it began gets `40001`, so a value that is read and written back overwrites nobody's update, unless `interlock.locking` is on. | apps, "Retries" and "Programs written for READ COMMITTED" | `transactions::first_writer` | Held. |
| D70 | D69 also covers a primary key that the other has deleted, and a row that it has only locked, also across a rename or a change of the primary key. | apps, "Retries"; changes | `transactions::first_writer` | Held. |
| D71 | A transaction counts as having begun after its first statement only if its client has seen nothing of it, or if it takes a lock by name while nothing that it has used has changed. | Arch, "Promises"; apps, "Row locks" | `transactions::first_writer` | Held. |
| D72 | Unless a transaction is optimistic, a rival fails its statement and not its `COMMIT`, but for a deferred trigger's write, a `40001` that was caught, and the causes in D34. | Arch, promise 2; apps, "Retries"; README, "Limits" | `transactions::commits` | **Broken:** [temporary-object-fails-its-migration](bugs/temporary-object-fails-its-migration.md), [deferred-trigger-fails-a-commit](bugs/deferred-trigger-fails-a-commit.md), [rare-causes-fail-a-commit](bugs/rare-causes-fail-a-commit.md). |
| D73 | Unless they are optimistic, rivals for a unique value or a foreign key's parent wait, and get PostgreSQL's answers. | apps, "Retries" | `transactions::commits` | **Broken:** [unique-values-wait-needlessly](bugs/unique-values-wait-needlessly.md). |

### The four modes

| | Promise | Source | A test | Verdict |
|---|---|---|---|---|
| D74 | A REPEATABLE READ transaction has one snapshot, its writes lock their rows, and the second writer of a row waits and gets `40001` if the first commits. | apps, "Four ways" | `transactions::first_writer` | Held. |
| D75 | With `interlock.optimistic` on, a transaction that names no level runs at REPEATABLE READ, says so in `SHOW transaction_isolation`, and sees nothing that commits after its first query. | apps, "Four ways" | | Held. |
| D76 | Of optimistic transactions that conflict, the first to commit wins, and the other gets `40001` from a statement or from `COMMIT`. | apps, "Retries" | `transactions::conflicts` | Held. |
| D77 | `interlock.optimistic` has no effect on a transaction that names READ COMMITTED, nor with `interlock.locking` on. | apps, "Four ways" | | Held. |
| D78 | All modes can share a row: a writer without locks gets `40001` or is run again, and the holder of the lock goes on, but for the cases in D27 and D80 and a job that reserves whole tables. | apps, "Four ways" and "Row locks"; locks, "Writers without locks" | `transactions::yielding` | Held. |
| D79 | A connection that has lost to the holder of a lock takes locks until it next commits, so its retry waits for the holder. | apps, "Row locks" | `transactions::mixed_modes` | No known bug. |
| D80 | Only a superuser can turn `interlock.yield_to_locks` off, and then the holder gets the `40001`, so that both still never commit. | apps, "Row locks" | `transactions::yielding` | No known bug. |
| D81 | `interlock.locking` is one switch for the database, for sessions that begin afterwards, and no session can turn it on for itself. | apps, "Locking" | `transactions::locking` | No known bug. |
| D82 | A transaction that arrives whole and meets a rival is run again with locks, and its client cannot tell, but for skipped serial numbers and a notice. | apps, "Four ways" and "Retries" | `transactions::whole` | Held. It now takes its locks from the start. |
| D83 | A transaction that arrives whole never misses what a row's holder did through a second connection, even if that holder rolled back. | locks, "Writers without locks"; changes | `transactions::gone_holders` | No known bug. |
| D84 | A `40001` that PostgreSQL would not have given, or a `25006` or `57P03`, fails the `COMMIT` even if a savepoint or an `EXCEPTION` block has caught it. | apps, "Programs written for READ COMMITTED"; diffs, "Transactions" | `transactions::caught_errors` | Held. |
| D85 | In a transaction with one snapshot, asking for `synchronized` after the first query fails the next query with `25001`. | apps, "What a read sees" | | Not checked. |
| D86 | SERIALIZABLE, unless it is `READ ONLY`, and `PREPARE TRANSACTION` are refused with `0A000`, and never run as something weaker. | diffs, "Transactions" | `transactions::hermitage` | Held. |
| D87 | Transactions that a member runs back to back each keep their own role, settings and `currval`, and no client is shown a result or an error that stems from another's uncommitted work. | apps, "Hot rows"; hot, "Convoys" | `transactions::hot_rows` | No known bug. |

### More on errors and reruns

| | Promise | Source | A test | Verdict |
|---|---|---|---|---|
| D88 | A `COMMIT` that fails ends its transaction, and the `COMMIT` of a block that the member has rolled back always gets an error. | apps, "What each error means"; diffs, "Sessions" | `clients::losers` | Held. |
| D89 | A session that is closed after a commit and before its ReadyForQuery gets `08007`, and never `57P01`. | apps, "What each error means" | [commit-is-denied](bugs/commit-is-denied.md) | No known bug. |
| D90 | A query that only resets a session never gets `53000`, `25006` or `57P03`. | apps, "What each error means" | [commit-is-denied](bugs/commit-is-denied.md) | Held. |
| D91 | The gateway never runs again work that has called `setval`, an untrusted language, a program, or a volatile function in C that is not known to be harmless, nor work whose outcome is unknown. | apps, "Retries"; diffs, "Sessions"; gateway | `transactions::outside_effects` | No known bug. |
| D92 | The gateway runs a transaction again at most `interlock.retries` times, and not once its attempts have used five seconds of processor time. | apps, "Retries" | | Not checked. |
| D93 | Asking `interlock.outcome` about a transaction that is still under way aborts it. | apps, "Unanswered commits" | `ddl::jobs` | No known bug. |
| D94 | A transaction past `write_set_max` or a message past 256 MB gets `54000`, a query or a value that does not fit in memory gets `53200`, and neither crashes a member. | diffs, "Transactions" and "Connections"; changes | `faults::memory` | No known bug. |

### Table locks, and more on row and advisory locks

| | Promise | Source | A test | Verdict |
|---|---|---|---|---|
| D95 | `LOCK TABLE`, `TRUNCATE` and schema changes hold their tables on every member in service, in all four modes: they wait for earlier users that conflict, and later ones wait for them. | apps, "Row locks"; changes | `transactions::strong_locks` | No known bug. |
| D96 | A statement at READ COMMITTED that has waited for a table lock sees all that its holder committed, also through another connection. | row locks, "Table locks" | `transactions::strong_locks` | No known bug. |
| D97 | A table lock that waits for a long transaction holds up newcomers for 200 ms at first, and for twice as long at each further try. | apps, "Row locks" | `transactions::plain_locks` | No known bug. |
| D98 | A member that hangs delays a table lock by at most three seconds. | apps, "Row locks"; locks, "Failures" | `transactions::plain_locks` | No known bug. |
| D99 | A transaction on a member that is cut off or evicted commits nothing if it overlaps a table lock that conflicts with it. | README, "Limits"; row locks, "Table locks" | `transactions::strong_locks` | No known bug. |
| D100 | A member that returns while a table lock is held lets no synchronized query or write past that lock. | changes; row locks, "Table locks" | `transactions::strong_locks` | Held. |
| D101 | A statement that succeeds shows that its transaction still has its locks, but for savepoint commands, `ROLLBACK` and `DEALLOCATE`. | apps, "Row locks" | `transactions::lock_holders` | Held. |
| D102 | `SELECT ... FOR` holds every row that it returns, or fails, with `53200` past 262,144 rows. | apps, "Row locks"; row locks, "Lock first" | `transactions::lock_limits` | No known bug. The limit has gone. |
| D103 | `lock_timeout`, `NOWAIT` and the search for deadlocks work across members for table locks as they do for rows. | apps, "Row locks"; locks, "Table locks" | `transactions::strong_locks` | No known bug. |
| D104 | A session that has lost a session's advisory lock commits nothing more, and is disconnected at its next statement. | diffs, "Advisory locks" | `transactions::lock_holders` | No known bug. |
| D105 | A session's advisory lock is released if the statement that took it fails with `40001` or `57014`, and stays if an earlier statement took it. | diffs, "Sessions" | `clients::session_state` | No known bug. |
| D106 | `interlock.locks` shows the group's waiters and who blocks them, and shows the `key` only to a superuser. | apps, "The group from SQL" | `clients::pids` | No known bug. |

### One counter for each sequence

| | Promise | Source | A test | Verdict |
|---|---|---|---|---|
| D107 | Without `CACHE`, a sequence's values rise in the order of the calls, through any members. | diffs, "Sequences"; sequences | `data::sequences_order` | Held. |
| D108 | `last_value` is never behind a value that was given out, nor is it in a dump or a backup. | diffs, "Sequences"; sequences, "The ceiling" | | **Broken:** [a stale last value](smaller-defects.md#wrong-answers). |
| D109 | A `setval` or a `RESTART` that has been answered counts for every later `nextval` on every member, and ends the leases of `CACHE`. | sequences, "Order"; changes | `data::sequences_set` | Held. |
| D110 | A `setval` that was canceled never takes effect later, and only `08007` or a lost connection leaves that unknown. | diffs, "Sequences"; changes | `data::sequences_set` | Held. |
| D111 | A range that is reserved under a lock by `nextval` and `setval` holds no number that was drawn, through whichever connections. | changes | `data::sequences_ranges` | No known bug. |
| D112 | A rollback takes back no value that was drawn, unless its transaction created or altered the sequence. | sequences, "Schema changes"; changes | `data::sequences` | Held. |

### Pids, cancels and sessions

| | Promise | Source | A test | Verdict |
|---|---|---|---|---|
| D113 | A client has one pid for as long as it is connected, which its login, `pg_backend_pid()`, its notifications and the views of activity and locks all give. | diffs, "Process ids" | `clients::pids` | Held. |
| D114 | `pg_cancel_backend`, `pg_terminate_backend` and a driver's cancel reach that client and no other, through any member that can reach its own, by PostgreSQL's rules on rights, and need no majority. | diffs, "Process ids" and "Connections" | `clients::pids` | No known bug. |
| D115 | A pid that two members could have issued is refused by `pg_cancel_backend` and `pg_terminate_backend` with `55000`. | diffs, "Process ids" | | Not checked. |
| D116 | `pg_stat_activity` has a row for each client of every member that answers, and never shows one client's statement or lock as another's. | diffs, "Process ids"; local ids | `clients::pids` | No known bug. |
| D117 | A member that does not answer delays `pg_stat_activity` or a signal by at most two seconds, and the signal then returns false. | diffs, "Process ids" | | Not checked. |
| D118 | Temporary objects, `PREPARE`, held cursors and `LISTEN` work, and a transaction that changes temporary and replicated data keeps both or neither, unless it gets `08007`. | diffs, "Sessions" | `clients::temporary` | Held. |
| D119 | A role's `CONNECTION LIMIT` counts the clients of all members that are online and answer. | diffs, "Connections" | `clients::limits` | No known bug. |
| D120 | A member that cannot write, or is overloaded or full, turns new connections away so that the driver moves on, and none refuses a login for balance. | apps, "Failover" and "Spreading clients" | `clients::balance` | **Broken:** [old-drivers-stop-at-a-refusal](bugs/old-drivers-stop-at-a-refusal.md), [two old drivers](../README.md#known-issues). |

### Numbers that belong to one member

| | Promise | Source | A test | Verdict |
|---|---|---|---|---|
| D121 | Unless `interlock.local_ids` is on, any use of a replicated row's `xmin`, `xmax`, `cmin` or `cmax` but the listed ones is refused with `0A000`. | diffs, "Numbers that belong to one member" | `data::local_ids` | No known bug. |
| D122 | Unless `interlock.local_ids` is on, a `ctid` that the transaction was not itself given is refused with `0A000`, but in a trigger or under an exported snapshot. | diffs, "Numbers that belong to one member" | `data::local_ids` | **Broken:** [local-numbers-pass-for-the-groups](bugs/local-numbers-pass-for-the-groups.md). |
| D123 | Unless `interlock.local_ids` is on, a transaction that writes or notifies is refused transaction ids, snapshots and WAL positions, and any is refused `pg_xact_status()` and `txid_status()`. | diffs, "Numbers that belong to one member" | `data::local_ids` | No known bug. |
| D124 | An exported snapshot works on its own member, and is refused on another. | diffs, "Numbers that belong to one member" | `data::local_ids` | No known bug. |
| D125 | A type that this build creates has the same OID on all members. | diffs, "Transactions"; defects | `ddl::type_oids` | No known bug. |

### Schema changes

| | Promise | Source | A test | Verdict |
|---|---|---|---|---|
| D126 | A schema change that fails on any member that tries it is rolled back everywhere, and its client gets that error. | diffs, "Schema changes" | `ddl::jobs` | No known bug. |
| D127 | Two schema changes at once both commit if they concern different objects, and if one alters what the other uses, the second waits or gets `40001`. | diffs, "Schema changes" | `ddl::objects` | No known bug. |
| D128 | In the default mode, a sale that meets a migration or a `LOCK TABLE` waits and does not get `40001`, but for the listed cases. | changes; apps, "Locking"; diffs, "Schema changes" | `ddl::bystanders` | **Broken:** [rekeyed-table-fails-an-innocent-write](bugs/rekeyed-table-fails-an-innocent-write.md), [concurrent-reindex-rolls-back-a-reader](bugs/concurrent-reindex-rolls-back-a-reader.md). |
| D129 | A transaction with one snapshot, or with `auto` or `local` reads, gets `40001` if it truncates, drops, renames or detaches a table that it has used and another has written since. | apps, "Programs written for READ COMMITTED" | `ddl::discards` | No known bug. |
| D130 | A row has the same index entry and the same partition on every member, whatever its writer's role or search path, or the function or the row is refused. | diffs, "Rows and constraints"; changes | `rights::paths` | **Broken:** [falsely-immutable-function-breaks-its-index](bugs/falsely-immutable-function-breaks-its-index.md). |
| D131 | A user's function can only compute when a member runs it again, and a rewrite whose rows come out otherwise there is refused. | Arch, invariants; diffs, "Schema changes" | `ddl::user_code` | No known bug. |
| D132 | `interlock.cancel_job` works through any member, only for a role with the right to, and the job's client gets `57014` unless the job has committed. | ops, "Long work" | `ddl::jobs` | No known bug. |
| D133 | A schema change that members take far longer to repeat ends with `57014`, after `interlock.trial_patience` or its `statement_timeout` and the stated allowance. | diffs, "Schema changes" | `ddl::jobs` | No known bug. |
| D134 | `CREATE EXTENSION` is refused if a member says that it lacks that version, and one that was away names the missing file, keeps its data, and goes on once it is there. | ops, "Extensions" | `ddl::extensions` | No known bug. |
| D135 | A member whose locales or time zones differ from those that the database depends on applies and serves nothing, and says in what they differ. | ops, "Members must agree" | `operations::locales` | No known bug. |

### The group's size, old disks and starts

| | Promise | Source | A test | Verdict |
|---|---|---|---|---|
| D136 | A group that is short of its size serves and warns, and only `init --members`, `member size` and a forced recovery set that size. | ops, "The group's size" | `faults::forming` | No known bug. |
| D137 | Once more than half of a short group's machines have rebooted, it serves nothing until `interlock vouch`, unless it has three or more and was whole before one was removed. | ops, "The group's size" | `faults::forming` | No known bug. |
| D138 | Snapshots from before a group had all its members never serve old data without an operator's order. | changes; consensus, "A group knows its size" | `faults::forks` | No known bug. |
| D139 | A member serves only a database that its log leads to, and a log that is the group's. | Arch, invariants | `faults::forks` | **Broken:** [machine-goes-back-with-its-memory](bugs/machine-goes-back-with-its-memory.md), [file-written-while-postgres-runs](bugs/file-written-while-postgres-runs.md). |
| D140 | A disk that stayed behind, or a machine that went back with its memory, stops counting once a member that knows of its later life greets it. | Arch, promise 6; consensus, "Limits" | `faults::forks` | No known bug. |
| D141 | A database whose WAL is damaged, or whose table files were written while its member was down, is never used without `accept-copy`. | ops, "A copy that may be torn" | `faults::damaged_databases` | No known bug. |
| D142 | After a crash on a machine that stayed up, a member keeps its database, and reads no table before it starts unless it was building an index, rewriting a table or recovering. | ops, "Sizing"; changes | `faults::crash_starts` | No known bug. |
| D143 | After a power cut a member checks the table files that were lately written against its WAL, and does not vote meanwhile. | ops, "Sizing" | `faults::damaged_databases` | No known bug. |
| D144 | A member gives up its database only once a donor has made an offer, so a fault that hits all members alike destroys no data. | transfer, "What a crash leaves" | | Not checked. |
| D145 | With `disk_never_rolled_back`, any majority resumes by itself after a power cut, and a disk that is empty, visibly damaged or visibly a copy is still a suspect. | ops, "Disks that are never rolled back" | `faults::restarts` | No known bug. |

### The log's retention

| | Promise | Source | A test | Verdict |
|---|---|---|---|---|
| D146 | The log is never trimmed past what PostgreSQL has flushed, nor past the start of an open job. | Arch, invariants; jobs, "What a crash leaves" | `ddl::jobs` | No known bug. |
| D147 | A member with a sound disk that has missed less log than the retention catches up without a state transfer. | ops, "Sizing" | | Not checked. |
| D148 | By default the retention is at most 100 GB and a third of the room on its volume, and shrinks as that fills; one that is set is at most a third of the volume. | ops, "Sizing" | `faults::small_disks` | No known bug. |
| D149 | A member that applies too slowly keeps at most twice the retention, and then takes another's database, provided that a majority is online without it. | ops, "Sizing"; replicator, "Flow control" | [slow-member-fills-its-disk](bugs/slow-member-fills-its-disk.md) | No known bug. |

### Backups, imports and upgrades

| | Promise | Source | A test | Verdict |
|---|---|---|---|---|
| D150 | A backup that is taken under load passes `pg_verifybackup`, and `init --from` founds a group on it that has the same data. | ops, "Back up and restore" | `operations::operator` | No known bug. |
| D151 | A backup never has a `setval` without the commits before it. | sequences, "`setval`"; changes | `data::sequences_set` | No known bug. |
| D152 | `pg_dump` and `pg_restore` work through any one member, `--jobs` included, and a dump leaves out the schema `interlock`. | apps, "Dumps" | `clients::applications` | No known bug. |
| D153 | `init --from` never changes its source. | ops, "From an existing PostgreSQL" | `operations::import` | No known bug. |
| D154 | `init --from` refuses a source with anything that would let members differ, or that a group could not undo, and names each obstacle. | ops, "From an existing PostgreSQL" | `operations::import` | No known bug. |
| D155 | `init --from` refuses a backup that does not match its manifest, and a copy that has yet to recover from an archive. | ops, "From an existing PostgreSQL" | `operations::import` | No known bug. |
| D156 | An import or a restore keeps roles, their rights, their SCRAM passwords and the settings that change what a statement means, and leaves a superuser who can log in. | ops, "From an existing PostgreSQL"; ops, "Back up and restore" | `operations::import_settings` | No known bug. |
| D157 | This build opens data directories of formats 5 and 6 in place, with every acknowledged commit, even if they were not shut down cleanly. | upgrading | `operations::upgrades` | No known bug. It opens [later formats](../docs/upgrading.md) too. |
| D158 | An upgrade that is interrupted at any point finishes when the member is started again. | upgrading | `operations::upgrades` | No known bug. |
| D159 | This build restores backups of formats 4, 5 and 6, or names the table or index that a group no longer takes. | upgrading | `operations::upgrades` | No known bug. |
| D160 | A build refuses a directory or a backup of a later format, and changes nothing in it. | upgrading | `operations::upgrades` | No known bug. |
| D161 | Members of different formats refuse each other, and say so in their logs. | upgrading | | Not checked. |
| D162 | After an upgrade, a table whose key is no longer allowed can still be read, and `interlock.keys_to_mend()` and the log name it. | changes, "Upgrade steps" | `operations::upgrades` | **Broken:** [unused-overload-stops-an-index](bugs/unused-overload-stops-an-index.md). |
| D163 | A group of format 5 takes its present number of voters as its size. | upgrading | | Not checked. |

### Operator commands and status

| | Promise | Source | A test | Verdict |
|---|---|---|---|---|
| D164 | `interlock void` and `interlock recover` change nothing without `--accept-loss`, and they, `vouch` and `accept-copy` each say that commits can be lost. | Arch, "Promises"; ops | `faults::voiding` | No known bug. |
| D165 | `interlock vouch` fails if it cannot make the group resume, and a member on which data is missing ignores one that was given on another. | ops, "Too many restarted at once" | `faults::forks` | No known bug. |
| D166 | A member that returns with commits which were given up sets its log aside and fetches the database. | ops, "Too many restarted at once"; consensus | `faults::forks` | No known bug. |
| D167 | An order to recover holds only in that very directory, and for a start within an hour. | ops, "A majority is gone for good" | `faults::forks` | No known bug. |
| D168 | A `stuck` member refuses writes, but allows `local` reads and `interlock backup`. | ops, "No member can apply a commit" | `faults::voiding` | No known bug. |
| D169 | Every voided commit is saved in `interlock.voided`, on every member and in backups. | ops, "No member can apply a commit" | `faults::voiding` | No known bug. |
| D170 | `/ready` answers 200 only while the member is `online`, and `/health` unless it is `stopped`. | ops, "Watch it" | `faults::supervision` | No known bug. |
| D171 | If writes wait on a member and nothing commits for a second, its status says `stalled` and names the cause. | ops, "Stalls" | `operations::stalls` | No known bug. |
| D172 | `interlock inspect` works whenever the member's PostgreSQL is up, and cannot change replicated data. | ops, "Stalls" | `operations::stalls` | No known bug. |
| D173 | A member refuses to start if the volume of its `log_dir` is missing, and one that has lost only that volume fetches what it lacks. | ops, "Long work" | `faults::restarts` | No known bug. |
| D174 | `interlock bench` replaces only an earlier run's tables, and stops if it finds anything else in its schema. | tools; changes | `tools::bench` | No known bug. |
| D175 | An `interlock dev up` that fails leaves nothing behind, and its members listen only on loopback. | tools | `tools::command_line` | No known bug. |

### More on liveness

| | Promise | Source | A test | Verdict |
|---|---|---|---|---|
| D176 | A transaction that keeps losing to the holders of a lock gets that lock before it begins, and does not starve. | changes; hot, "Places" | `transactions::mixed_modes` | **Broken:** [migration-starves-on-new-connections](bugs/migration-starves-on-new-connections.md). |
| D177 | A member whose disk, link or PostgreSQL hangs loses its locks within about five seconds of another's wanting them. | locks, "Failures" | `faults::slow_members` | No known bug. |
| D178 | A member whose applier is held up by a client steps aside within five seconds while the others go on, and if all are held up for 10 s, one restarts its PostgreSQL. | ops, "Stalls" | `transactions::lock_queues` | No known bug. |
| D179 | A role that overloads a member, or fills its pool, leaves other roles a share of its backends and memory, and a superuser can still log in. | diffs, "Connections"; SECURITY.md | `clients::fairness` | No known bug. |
| D180 | A member that reaches a majority but not the leader comes back into service, by a change of leader or through one relay. | consensus, "Limits"; ops, "When something fails" | `faults::slow_members` | No known bug. |

### More on security

| | Promise | Source | A test | Verdict |
|---|---|---|---|---|
| D181 | A `local` session whose login could not be checked against the newest commits changes nothing until it has been, and ends if its password or rights were withdrawn. | ops, "Stalls"; gateway, "Logging in" | `rights::sessions` | No known bug. |
| D182 | Clients beyond loopback must use TLS unless `require_tls` is set to false, and only a SCRAM password logs in. | ops, "Create a group"; diffs, "Connections"; changes | `clients::logins` | No known bug. |
| D183 | `CREATEROLE`, which the database's owner has, leads to no predefined role and no other right over the server. | SECURITY.md; diffs, "Schema changes" | `rights::escalation` | No known bug. |
| D184 | Access to a member's data directory or private socket gives no right to root's files. | SECURITY.md | `operations::operator` | No known bug. |
| D185 | `join` refuses an invitation that others can read, and no member but the first gets `authority.key`. | ops, "Create a group" | `operations::operator` | No known bug. |
| D186 | Renewing certificates restarts nothing, drops no connection and needs no majority, also after they have expired. | ops, "Certificates" | `operations::certificates` | No known bug. |

## Promises that became weaker

These eleven allowed more at `b3742c03` than at `ed69019`.

| | What they came to allow | Now |
|---|---|---|
| D1 | A default transaction has a snapshot for each statement. | **Known issue.** Programs now rely on D66, which rules one snapshot out. Ask for REPEATABLE READ. |
| D4 | An optimistic transaction gets REPEATABLE READ's outcomes. | **Known issue,** partly restored. One that has missed a row's holder, or caught a conflict, gets `40001` again. [Its writes guard nothing](bugs/optimistic-write-guards-nothing.md). |
| D11 | A `CONCURRENTLY` command may leave something behind, or go on after `57014`. | **Known issue:** [canceled-build-goes-on](bugs/canceled-build-goes-on.md). |
| D18 | `unknown` after an operator's order, or data lost on a majority. | **Known issue:** [order-gives-up-commits](bugs/order-gives-up-commits.md). The former `aborted` could be false. |
| D23 | `SKIP LOCKED` may get `40001` among equal rows. | **Known issue,** partly restored. It is left for the last few such rows. |
| D27 | After 1.5 s without a leader in service, an optimistic writer passes a holder. | Restored. It waits until the lead has moved. |
| D34 | `40001` past 131,072 locks, and for a row that moved to another partition. | Restored for the locks. The moved row gets it on PostgreSQL too. |
| D35 | `setval` and `RESTART` can give numbers again, as on PostgreSQL. | **Known issue,** partly restored. A maximum from an old snapshot of the sequence's own table gets `40001`. Lock the table first. |
| D41 | A group that is short of its size waits for `vouch` after a power cut. | **Known issue.** To resume would break D138. |
| D59 | A table's owner can break its constraints, as on PostgreSQL. | **Known issue:** [falsely-immutable-function-breaks-its-index](bugs/falsely-immutable-function-breaks-its-index.md). |
| D62 | A `local` login on a member that is cut off may read with a withdrawn password. | **Known issue:** [withdrawn-password-reads](bugs/withdrawn-password-reads.md). That member cannot know of the change. |

## Where the documents weaken the customer's promises

A documented exception still breaks the promise as the customer worded it. These come on top of the open bugs in the verdicts.

| Promise | Exception | Where |
|---|---|---|
| B3 | "Concurrent" is narrowed, by D71. So two transactions that overlap in time may both write a row and commit. | Arch, "Promises" |
| B4 | After `08007`, or a connection that closes during `COMMIT`, the client must ask, and the answer may be `unknown`. | apps, "Unanswered commits" |
| B5 | Write skew is allowed below SERIALIZABLE. There a seat needs a constraint, a common row or a lock. | apps, "Write skew" |
| B5, B7 | Superusers and their code are trusted, and so is a table's owner with its constraints. | SECURITY.md |
| B7 | `xmin`, `ctid`, transaction ids and most OIDs differ between members, and an index can be invalid on some only. | diffs; defects |
| B15 | After a power cut on all, a member that has not caught up votes, and may lead. One that is fetching a database votes by its log. | Arch, promise 6 |
| B16, B17 | A role that has logged in can stall all writes while its session lasts. An upgrade from a format before 10 stops the whole group. | SECURITY.md; upgrading |
| B17 | One hung member holds up a table lock, or the waiters for its locks, for 3 to 5 s. | apps, "Row locks"; locks |
| B18 | A member that stays slow stops taking writes, and after a whole retention of backlog fetches another's database. | ops, "Sizing" |
| B19 | A hot row takes one commit at a time, unless its transactions arrive whole. | apps, "Hot rows" |
| B20 | With data that is far larger than memory, catching up may never end. An hour's outage was run at 24,000 a second, and never at 800 GB. | journal/scenario-runs.md; README |
