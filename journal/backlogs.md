# Applying a backlog on cold data

## The problem

A member that returns must apply faster than the others sell. Sales overlap their reads, since [a batch is prefetched](apply.md). A job, which is any
transaction of 2,048 rows or more, was not. A delete of scattered rows waited for 0.92 reads a row, so a disk of 200 µs capped it at 5,400 rows a second
on any processor. With every read overlapped, the limit is the CPU: 18 µs a row when cached, or 55,000 a second.

## How we measured

We stopped one of three members, wrote on the others, and started it with each build in turn. A preloaded library modelled its disk: a read of a
table's page ends 200 µs after that process first asked for it, and there is no kernel cache. It counts the reads that nobody had asked for ahead.

These are **optimized debug builds, on four cores of a heavily loaded machine.** The counts are steady, and CPU time nearly so. The rates are low and noisy.
Each cell has three alternating runs. CPU is that of the appliers' backends.

## Each change by itself

| Change, and backlog | | Rows a second | CPU for each, µs | Reads not asked for ahead |
|---|---|--:|--:|--:|
| **Windows in jobs.** Four deletes of 7,000 random rows | Before | 3,328 / 3,131 / 3,324 | 47 / 44 / 42 | 0.92 |
| | After | 19,636 / 20,105 / 20,342 | 26 / 26 / 26 | 0.01 |
| The same, in the kernel's cache | Before | 20,549 / 22,856 / 27,641 | 19.4 / 17.7 / 18.6 | |
| | After | 25,429 / 18,520 / 28,506 | 18.3 / 20.3 / 18.2 | |
| **A third walk.** 12,000 updates of an indexed column, with three indexes | Before | 2,060 / 1,861 / 3,417 | 157 / 168 / 161 | 1.70 |
| | After | 2,877 / 5,519 / 4,239 | 143 / 142 / 138 | 0.61 |
| **Windows in the rest of a batch.** 140 deletes of 700 rows | Before | 3,420 / 1,848 / 2,574 | 55 / 62 / 55 | 1.26 |
| | After | 9,635 / 9,211 / 9,775 | 35 / 34 / 40 | 0.31 |

- **Windows.** Before each 128 rows, a job checks whether it has lately read from the disk, and only then asks for their pages. An earlier trial walked each
  whole fragment beforehand, always, and lost 14% on cached data. Deciding once for each fragment was rejected on paper: a new backend has no history, and
  one fragment may be its whole job. We tried no other size of window.
- **The third walk** comes from `b1fc1ab`. It reads an updated row, and asks for the leaves of its new entries if an indexed column changes or its page is full.
  A batch that is retried does not prefetch, so that a hint cannot fail it for good.
- **The rest of a batch.** Only the first 4,096 rows were prefetched. We found this by accident: the third walk gained nothing on transactions of 40 rows.

## Together, on sales

About 7,000 sales, with four appliers on the modelled disk.

| Backlog | | Sales a second | CPU for each, µs | Reads not asked for ahead |
|---|---|--:|--:|--:|
| Sales alone | Before | 8,346 / 8,824 / 6,329 | 131 / 125 / 127 | 0.43 / 0.45 / 0.37 |
| | After | 9,784 / 9,732 / 8,196 | 135 / 128 / 126 | 0.45 / 0.36 / 0.35 |
| With jobs that delete 1.4 rows a sale | Before | 2,744 / 2,285 / 2,297 | 195 / 201 / 182 | 1.53 / 1.50 / 1.34 |
| | After | 4,815 / 4,919 / 5,143 | 181 / 180 / 177 | 0.60 / 0.43 / 0.56 |

So a backlog with deletes runs at 0.54 of one without, up from 0.31. **The aim of 0.8 is missed.** Sales alone pay about 2% more CPU when cold,
and their reads hardly changed, so we put their higher rate down to noise.

## What we got wrong

- The third walk first seemed useless: 1.9 reads waited for, against 2.1. That was with 16 MB of buffers, less than two batches touch, so pages were
  read twice. Its row above, and the sales, had 48 MB.
- Our first comparison ran the old library on both sides. It showed no gain, and no read asked for ahead.

## A second round, in release builds

The same modelled disk, under one member on four cores. Each backlog is 48,000 sales, on 0.6 to 0.8 GB of data with 128 MB of buffers; "cached" has 1 GB of buffers and no model.
A run begins with a start of PostgreSQL, so even a cached one reads its pages from the kernel and logs an image of each. That doubles its CPU time against a running member's.

**The floor.** Cold, a sale takes 90 µs of CPU, so four cores apply 44,000 a second at most. With 1.4 deleted rows it takes 123 µs. So even with perfect overlap such a backlog runs at **0.73** of sales alone, and not 0.8.
No function of ours has 1% of an applier's samples. Cold, LZ4 of page images has 10%, B-tree comparisons 10% and checksums 10%. Cached, LZ4 has 23%.

### More appliers: kept

The default was half the cores. It is now two for each core of a dedicated machine, as in `b1fc1ab`, and one for each of a shared one. A batch joins others only with 16 commits for each.

| Sales a second | 2 appliers | 8 | CPU for each, µs |
|---|--:|--:|--:|
| Cold | 15,056 / 15,134 / 15,616 | 28,163 / 28,366 / 30,346 | 80 to 90, then 88 to 98 |
| Cold, with deletes of 5,600 scattered rows | 9,432 / 10,061 | 14,869, and 12,441 on a busy machine | 118 to 125, then 123 to 125 |
| Cached | 35,474 / 33,803 | 62,517 / 52,411 | 47 to 49, then 50 to 52 |

So it gains 1.5 to 1.9 times, for up to 10% more CPU while it lasts. A backlog with deletes gains less, since a job still has one worker. It runs at **0.53** of sales alone, where two appliers have 0.65.

A plain sale pays nothing that we could see. With both of this round's changes and eight appliers, three members spent 423, 397 and 501 µs on it, against 435, 394 and 468 with two.
But members that share cores [can starve each other](goals-beyond-memory.md#the-return) with so many.

### Seeking a row behind the last: kept

From `b1fc1ab` too, but through `heap_fetch`, and for any change of over 128 rows. Such a change also inserts many rows at a time, as only jobs did.

| An applier's CPU for a row, µs | Before | After |
|---|--:|--:|
| Inserts of 1,000 rows | 2.9 / 3.2 / 3.3 | 2.7 / 2.7 / 2.4 |
| Deletes of 1,000 neighbours | 3.2 / 3.2 / 3.1 | 1.9 / 2.0 / 1.8 |
| One delete of 50,000 | 3.6 / 3.0 / 2.6 | 2.0 / 1.4 / 1.2 |

Scattered rows gain nothing and lose nothing, as the first table's CPU shows. A sequence's lease no longer ends a batch's prefetching; that was not measured.

### Built, and undone

The commit "Try applying a backlog's jobs of plain rows as ordinary commits" has the first two. These are single runs with a load average of 100 to 140, so a gain of 10% would not show.

| Change | Without | With |
|---|--:|--:|
| A missed job of plain rows becomes an ordinary commit, which other batches overlap. Cold, 8 appliers | 12,441 | 11,833 |
| The same with 16 appliers | 12,749 | 14,158 |
| The same, cached | 27,029 | 29,804 |
| Dependencies are sought back to what is applied. Sales alone, cold | 27,386 | 26,865 |
| The same, cached | 52,411 | 56,285 |
| Batches of up to 1,024 commits, so that two jobs are under way. Cold, 16 appliers | 14,158 | 13,240 |
| The same with 8, cached | 29,804 | 25,381 |

- **We expected most of the missing 0.2 from the first.** But batches commit in order. The other appliers each finish one batch and then wait: waits for a turn went from 13% of the samples to 46%.
- The certifier's `depends_on` is only a bound, which jumps with each generation of its window. The batches under way are then all late, and run one after another. Exact dependencies cut those waits from 37% to 22% when cached, but four cores were nearly full anyway. On more cores it may pay.
- Larger batches push their own pages out: 0.8 to 1.9 reads a sale were waited for, against 0.5 to 0.7. The model has no kernel cache, so it overstates that.
- At first a converted job was prefetched 4,096 rows ahead, like any batch, and lost pages in the same way (9,908 a second). Large changes now go by windows everywhere.

## What is left

- A job is still applied by one backend. To hide it, its worker would have to start thousands of commits before its turn.
- A batch decides once whether to prefetch, so the first to meet cold pages reads them one by one. That may be much of what the short runs above still waited for.
- In a table without a primary key, a change's rows are all found at once, so only its first window is prefetched.
- Of `b1fc1ab`, appending to a B-tree's leaf is left out. It writes index pages itself, and helps only loads with ascending keys.
