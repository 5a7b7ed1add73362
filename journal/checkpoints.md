# Checkpoints by the clock

**The problem.** The member [moved `max_wal_size`](crash-recovery.md) by the mean size of the last 8 million records. That sample is shorter than two checkpoints, so it held one or two bursts of
page images by chance. At 24,000 sales a second on separate machines, one member's size went 1280, 1152, 1664, 1152, 2048, 1024 and 2048 MB, about every 36 s. That did harm in two ways.

- **Autovacuum hardly ran.** On each reload of the settings, its launcher begins its nap again. Three members vacuumed `booking` 0, 1 and 1 times in eight minutes, and held
  6.5 million dead rows beside 2.4 million live ones. On one machine, a member with 14 provoked reloads vacuumed 0 times, and its neighbours 4.
- **A checkpoint was paced by the WAL,** which comes fastest in its first seconds, and a cut in the size made it finish at once. Members wrote 500 to 850 MB a second just when every commit was
  logging whole pages, and their commits went from 20 ms to 50.

The figures from separate machines are of `ed69019`.

## Options

| Option | Verdict |
|---|---|
| A longer sample, or a size that only moves rarely | Still paced by the WAL. Not built. |
| **A checkpoint every 30 to 38 s, and a `max_wal_size` of up to 4 GB that seldom matters** | Chosen, as in `b1fc1ab`. It deletes the rule, and nothing is reloaded. The interval and the writing together take 50 s on every member. |
| No page images | It would save up to 42% of the writes, but a power cut could then tear pages on every member. |

## What it gains and costs by itself

Under the load that had provoked 14 reloads there are none, and all three members vacuumed 4 times.

For the bytes, one member sold 1,000 seats a second on 434 MB of data with 32 MB of buffers, three times for 96 s. These are PostgreSQL's own counts, so a page counts each time that
it leaves the buffers, though the kernel would merge some of those writes. The first row spaces checkpoints as the old rule would at 30,000 sales a second, by a thirtieth of its 2 GB.

| For each sale | Checkpoints in a run | WAL, kB | Pages written | All writes, kB |
|---|--:|--:|--:|--:|
| The old rule, as at the full rate | 28 to 32 | 9.9, 11.1, 10.3 | 2.8 to 3.2 | 33.0, 37.5, 36.0 |
| **By the clock** | 3 | 4.4, 5.5, 4.7 | 2.8 to 3.2 | 27.3, 31.6, 30.2 |
| The old rule, at this low rate | 0 to 1 | 2.4, 1.3, 2.3 | 2.7 to 2.9 | 24.9, 24.6, 26.4 |

So it writes 16% less at the full rate, and **10 to 29% more at a low one,** where the disk has time for it. An earlier run that counted the disk's writes, on 3.1 GB of data in 1.5 GB of memory,
went from 20.6 to 16.3 kB with checkpoints 30 s apart in place of 7.

**The goal of 14 kB is missed, and no spacing reaches it on cold data.** A sale dirties at least two pages at random, its seat's and one of the customers' index. Once neither is visited
twice while it is in memory, those alone are 16 kB. Less needs fewer cold pages for each sale.

The limit on a recovery is now in time and bytes, and no longer in records. So a crash in a bulk load of small rows may leave up to 4 GB to replay, where it left 640 MB. That was not measured.

Groups in tests keep PostgreSQL's five minutes. Many of them damage the WAL after a checkpoint of their own, and on a slow host one by the clock would have made that WAL needless.
