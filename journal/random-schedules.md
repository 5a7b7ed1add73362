# Random schedules

Somebody who wrote none of the fixes for READ COMMITTED compared a group of three with plain PostgreSQL, by `scripts/compare-schedules`.

Three clients each run a transaction of up to three random statements on four rows, in a random order: locks in all modes, `NOWAIT` and `SKIP LOCKED`, joins, updates of keys, deletes, upserts, `MERGE`,
foreign keys and savepoints. There are eleven kinds of table. The clients are on three members, on two or on one. Each answer and each wait is compared. If any differs, PostgreSQL is searched for a schedule
in which the same transactions commit with the same answers, and leave the same rows. There are no faults, and no race within a statement.

| | Locking | Schedules | The same, step by step | Another schedule explains it | Judged by hand |
|---|---|--:|--:|--:|--:|
| Before the fixes below | On | 1,638 | 1,545 | 87 | 6 |
| | Off | 2,959 | 1,464 | 1,485 | 10 |
| After them, with new seeds | On | 1,639 | 1,566 | 72 | 1 |
| | Off | 2,616 | 1,129 | 1,481 | 6 |

Nothing hung, and no internal error was raised.

**Mended:** [a transaction skipped its own row](bugs/skip-locked-skips-its-own-row.md), [`FOR KEY SHARE` returned old values](bugs/key-share-returns-the-old-row.md), and
[a duplicate deadlocked with its row's writer](bugs/duplicate-deadlocks-with-the-writer.md).

**Open:** [rows without a key](bugs/rows-without-a-key-wait-needlessly.md), which is the last case with locking on, and [waits for unique values](bugs/unique-values-wait-needlessly.md).

With locking on, the other differences were the victim of a deadlock, the order of two waiters, and a `40001` that the gateway had retried.

With locking off, writers do not wait, so most schedules differ. In the last six cases nothing wrong was written. In five, `SKIP LOCKED` skipped a row that another transaction did hold,
which then lost or rolled back; on PostgreSQL one of the two would have waited at an earlier statement. In one, an `UPDATE` did not wait, and was rolled back to a savepoint.

After the fixes, the outside checker of pairs of programs ran 2,117 interleavings in each mode, which is 4 for each pair and placing in place of its usual 20. It found nothing. Both programs committed in 1,714 with locking off, and in 1,878 with it on.

## Again, after the fixes for table locks, deferred values and pages

Somebody who wrote none of those added four subjects (`--subject`): `LOCK TABLE` in all modes; deferrable and `tsvector` values with `SET CONSTRAINTS`; scans that lock a page's rows together;
and `FOR KEY SHARE`, in cursors too.

| | Locking | Subjects | Schedules | The same, step by step | Another schedule explains it | Judged by hand |
|---|---|---|--:|--:|--:|--:|
| At `894af16`, on three members | On | All four | 1,048 | 896 | 152 | 0 |
| | Off | All four | 1,808 | 952 | 851 | 5 |
| After the fixes below, on one to three members | On | All but pages | 729 | 613 | 114 | 2 |
| | Off | Tables | 221 | 118 | 103 | 0 |

Nothing hung, and no internal error was raised. With locking off, the five were like those above: a row was skipped, or `NOWAIT` failed, for a holder that PostgreSQL would have kept waiting earlier.
With locking on, the two skipped a row that was being deleted or was held `FOR UPDATE`, where PostgreSQL's own `SKIP LOCKED` waits, as it does for an uncommitted version.

**Mended:** [needless deadlocks on partitions, and a weak table lock that lost to an earlier holder](bugs/table-lock-and-row-lock-are-held-at-once.md). Reading the code found more than the schedules did:
[a bulk delete that `FOR KEY SHARE` missed](bugs/key-share-misses-a-bulk-delete.md), and [a deferred value that lost needlessly](bugs/deferred-value-waits-too-soon.md).

With locking on, the conflicts that remain are those that the documents list: a transaction that had used a table before another's `LOCK TABLE`, the commit of
[a row without a key](bugs/key-share-skips-a-row-without-a-key.md), and [unique values](bugs/unique-values-wait-needlessly.md).
