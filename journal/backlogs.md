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

## What is left

- A job is still applied by one backend. Committed jobs of plain rows could run side by side; we have not tried that.
- A batch decides once whether to prefetch, so the first to meet cold pages reads them one by one. That may be much of what the short runs above still waited for.
- In a table without a primary key, a change's rows are all found at once, so only its first window is prefetched.
- Of `b1fc1ab`, we have not tried more appliers for a backlog, or prefetching past a sequence's lease.
