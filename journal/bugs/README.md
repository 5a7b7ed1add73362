# Bugs

A file for each bug, with these parts:

- **State:** mended, open, or a limit. A limit is what a user has asked for by a setting or an order, or what PostgreSQL does too. It is stated in docs/limits.md, once someone else has checked that. An open bug has a test in `tests/groups/open`, and a line in the README's known issues.
- **Scripts:** the reproductions that first showed it.
- **Found by:** who saw it first. An entry without this says so under **Scripts**, or came from the review of `ed69019`, whose scripts and notes it names.
- **How it showed**, **Cause** and **Fix**.
- **Test:** what fails without the fix.
- **Cost:** speed, availability, formats and protocols.
- **Tried and failed**, and what an **independent attack** on the fix found.

## Open

Worst first, as in the README's [known issues](../../README.md#known-issues), which say what to do about each. Others are [open without a test](../open-without-a-test.md).

### Lost commits

- [A `COMMIT` fails, and a library takes that for a sale](failed-commit-passes-for-a-sale.md)
- [A consumer that compares the feed's transaction ids with a snapshot's skips sales](feed-ids-do-not-fit-snapshots.md)
- [A subscriber of two publications skips the sales made while one was made again](second-publication-hides-a-gap.md)
- [A procedure that commits inside a loop over a slot's changes loses the rest at a conflict](procedure-loses-the-rest-of-its-slots-changes.md)
- [A refill that loops over an empty copy in the client drops the rows that came meanwhile](client-refills-from-an-empty-copy.md)
- [A machine that goes back in time with its memory can vote with an old log, and a sale can be lost](machine-goes-back-with-its-memory.md)
- [A disk that drops flushed writes can hide that it has](disk-drops-the-evidence.md)

### Wrong answers

- [One member's numbers pass for the group's](local-numbers-pass-for-the-groups.md)
- [A block with one snapshot finds a swapped table empty, behind a view or the search path](swap-behind-a-view-or-a-search-path.md)
- [An `auto` or `local` read goes by the rights that its member has](stale-read-goes-by-a-revoked-right.md)
- [A later statement can miss a name that has just been created](later-statement-misses-a-new-name.md)
- [Unnamed cursors are numbered by the backend](cursors-are-numbered-by-the-backend.md)

### Outages

- [After a power cut on all members, one dead server keeps sales stopped](one-dead-server-after-a-power-cut.md)
- [After a power cut a member reads every active table before it votes](power-cut-costs-a-scan.md)
- [With one member dead, a commit that no member can apply stops all sales](failing-commit-waits-for-a-dead-member.md)
- [A row filter on a `regclass`, or another encoding than UTF-8, stops a subscriber](feed-stops-a-subscriber.md)
- [Sales stop until a transfer is whole, if another member dies during it](majority-waits-for-a-transfer.md)
- [A concurrent index build that crashes PostgreSQL does so on every member](concurrent-build-crashes-every-member.md)
- [A member that loses its trial just as a job commits applies no sale until it has done the job again](lost-trial-holds-up-sales.md)
- [A schema change that too few members finish keeps writers off its tables for a minute or more](unfinished-job-keeps-its-tables.md)
- [A commit that does not fit on one member keeps that member down](commit-fills-a-members-disk.md)
- [A statement that ignores interrupts takes its member out of service](stubborn-statement-takes-its-member-out.md)
- [A crash just after a step of the clock costs a member its database](clock-step-passes-for-a-tools-write.md)
- [A member's process aborts if one of its small allocations fails](small-allocation-ends-a-member.md)
- [A login of asyncpg 0.27 or Postgres.js 3.4.7 fails if their first host is out of service](old-drivers-stop-at-a-refusal.md)

### A `COMMIT` that fails without a fault

- [A deferred trigger that is a row's second writer fails the `COMMIT`](deferred-trigger-fails-a-commit.md)
- [A `GRANT` on any table fails every open SERIALIZABLE writer](grant-fails-a-serializable-commit.md)
- [The group's first slot, or a row filter, fails a `COMMIT`](feed-fails-a-commit.md)
- [A temporary object that uses a new permanent one fails the `COMMIT`](temporary-object-fails-its-migration.md)
- [A few rare causes fail a `COMMIT` without any fault](rare-causes-fail-a-commit.md)

### Waits

- [A commit that is slow to apply delays all later ones on its member](slow-commit-delays-later-ones.md)
- [Waiters for a row fill the pool](waiters-for-a-row-fill-the-pool.md)
- [A very large load holds up the other writers of its table](very-large-load-holds-up-its-table.md)
- [`SKIP LOCKED` can pay a round trip for each row that it skips](skip-locked-asks-for-each-row.md)
- [A member that applies slowly slows the lock queues of its clients](slow-member-slows-its-lock-queues.md)
- [In a table without any unique index, two kinds of statement wait where PostgreSQL's do not](rows-without-a-key-wait-needlessly.md)
- [A unique value is waited for where PostgreSQL would not wait](unique-values-wait-needlessly.md)

### Errors that PostgreSQL would not give

- [An upsert gets `23505` while a unique index is built concurrently](upsert-fails-beside-an-index-build.md)
- [A migration with one snapshot starves if each try has a new connection](migration-starves-on-new-connections.md)
- [A function that resets a counter can starve beside a busy table](reset-of-a-counter-starves.md)
- [An index that cannot take a committed row is set aside, perhaps on some members only](index-is-set-aside.md)
- [An overload that nobody uses stops an index's function](unused-overload-stops-an-index.md)
- [A table that has got other keys can still fail a write that has no rival](rekeyed-table-fails-an-innocent-write.md)
- [`REINDEX CONCURRENTLY` rolls back a reader](concurrent-reindex-rolls-back-a-reader.md)
- [An advisory lock gets `40P01` where PostgreSQL lets a waiter go first](advisory-queue-is-not-reordered.md)
- [A true error about the schema comes only at the retry](true-error-waits-for-the-retry.md)
- [A bulk statement can lose to a holder that leaves its lane](bulk-statement-loses-to-a-lanes-holder.md)
- [A statement that is run again can use the timeouts of its whole batch](statement-uses-its-batchs-timeouts.md)
- [A canceled `CREATE INDEX CONCURRENTLY` goes on](canceled-build-goes-on.md)

## Limits

- [A function that is falsely `IMMUTABLE` breaks its index](falsely-immutable-function-breaks-its-index.md)
- [A table's file that is written over while PostgreSQL runs is not always noticed](file-written-while-postgres-runs.md)
- [With `interlock.locking`, a stale save overwrites a sale](locking-mode-overwrites-a-sale.md)
- [An old maximum sets back a sequence that nothing ties to its table](old-maximum-sets-back-an-untied-sequence.md)
- [An optimistic write keeps nobody from its row](optimistic-write-guards-nothing.md)
- [An operator's order gives up acknowledged commits](order-gives-up-commits.md)
- [A client that accepts stale reads misses a sale](stale-reader-misses-a-sale.md)
