# Nothing slow to apply holds up the commits behind it

**The problem.** [The first hour](the-hour.md) had a p99 of 348 ms. A deletion of 600 cold rows needs about a dozen rounds of reads, each waits for its slowest, and every later commit waits for the deletion.

The figures are from trial patches on `13201e79`: three members that sold 1,500 a second, on modelled disks whose reads take 1 ms on average, on a busy machine. They are medians of four runs in turns.

| Each by itself | p50, ms | p99, ms | Range of p99 |
|---|--:|--:|--:|
| Before | 13 | 58 | 55–68 |
| Reads take no time | 6 | 23 | 20–69 |
| No deletions | 11 | 22 | 20–25 |
| **Jobs from 256 rows, not 2,048** | 12 | **27** | 23–31 |
| A deletion prefetched whole | 11 | 40 | 39–60 |
| Spare backends prefetch each commit once it is certified | 11 | 44 | 35–56 |
| Batches overlap from 2 commits, not 16 | 10 | 50 | 48–57 |
| Answer at the verdict, which is unsafe | 6 | 48 | 17–117 |

## A lane's reads

A lane puts a statement aside while a page is fetched, but not while it is planned. The planner walks the dead end of an index, and one deletion's plan read 413 pages in 849 ms. The limit counted only processor time.
Now each such read counts as a tick, so the statement falls back. In three pairs of runs with unvacuumed tables, p99 fell from 140–221 ms to 22–27.

## Jobs by cost

A job is tried before it takes its position, so its reads delay nobody. Making every transaction of 256 rows a job would slow those in memory for nothing, and a job waits for a slow member.
So rows weigh eight times as much once their transaction has read 32 pages from the disk itself, by the kernel's count. A small transaction makes no system call for that unless it has missed PostgreSQL's buffers.

No promise changes, since size already decided the same thing. Deletions took about a quarter longer. It is a guess about the other members: rows that are cached only on their origin are still applied in turn.

## GIN's pending lists

The applier that filled a list emptied it, and [all later commits waited](bugs/slow-commit-delays-later-ones.md) for up to 0.8 s. An applier now asks the maintenance worker when a list is half full.
While that works, PostgreSQL lets no inserter clean. The limit stays, so a worker that is busy elsewhere leaves things as they were. The gain was not timed.

Rejected: appliers that skip the list, which makes every insert slower; and a member that polls, which costs every group something.

## On PostgreSQL 18

Both tests of cold data failed there, for two causes.

- Its workers read for a scan, so the kernel's count of the backend's reads stayed at zero. A member now sets `io_method = sync`, which reads as 17 does. What that costs a large scan was not measured.
- It makes every read in a critical section, where a lane left reads alone, and so neither put a statement aside nor counted its wait. Now the wait counts, and a statement with a few cold pages goes to a backend.
  It is still not put aside, since PostgreSQL 18 would log each read that we refuse. So with data beyond memory a lane waits for the disk there, which was not measured either.
