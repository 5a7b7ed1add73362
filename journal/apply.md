# Applying rows: straight to the heap, with nothing checked

## The problem

Every member applies every transaction, so at 30,000 sales a second each microsecond of apply is
0.15 cores on five members. It must also never fail on a certified entry, and must not crawl when
the data is larger than memory.

## What we chose

Appliers call `heap_insert`, `heap_update` and `index_insert` themselves. Tables and one index scan
for each stay open for the batch, and what we know about a table is cached until it changes. The
executor's replication helpers were rejected on paper: they check uniqueness row by row, which a
swap of two keys breaks, fire triggers, and lock each row before updating it.

## Measured

One bare PostgreSQL 15 and one applier, release build, on a shared 32-core virtual machine with a
load average near 10. The applier's CPU time for one sale (an update of a random seat among a
million, and two inserts with three index entries). Single runs; repeats differed by up to 35%.

| Sales in a batch | At first (two runs) | With the WAL writer left asleep |
|---|---|---|
| 1 | 88 and 120 µs | 71 µs |
| 10 | 27 and 31 µs | 23 µs |
| 100 | 19 and 22 µs | 18 µs |

We aimed for well under 20 µs, and got just under it, in large batches only. Little of it is ours:
no function of the extension had more than 0.5% of the samples. B-tree descents lead, and then
PostgreSQL pruning the seat's page, at about a fifth, because the table's pages are full.

**The WAL writer.** With batches of one, a third of the samples were in the kernel's wake-up path,
more than one reply explains. The WAL writer had been scheduled 61,962 times for 45,000 hand-offs
and 16,650 batches. PostgreSQL 15 wakes it after every asynchronous commit *and every rollback*
while a full page is unflushed. We now point those wake-ups at a latch that nobody owns. In the same
run it was then scheduled 45,236 times: once for each hand-off, which all came before the first
batch had moved the latch, and hardly at all for the batches. It still runs on its timer.

**Prefetching.** Ten million seats and five million bookings, evicted from the kernel's cache before
each run; 3,000 transactions of one update and one insert at random keys, in batches of 100.
Alternating runs, wall time for each transaction:

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| One read at a time | 302 µs | 308 µs | 327 µs |
| Leaves first, then rows, with `posix_fadvise` | 117 µs | 134 µs | 120 µs |

The extra descents would be pure cost in memory, so an applier prefetches only while the kernel
says that it has lately read from the disk. This disk is a virtual one; a slower disk should gain
more, which we have not measured.

## A snapshot's position

Reading the position row at each commit means walking a chain with a version for every batch.
Reading a counter in shared memory gives only a lower bound, and so aborts a transaction that did
see the batch it conflicts with. Instead shared memory maps the appliers' recent transaction ids to
positions, and the snapshot is asked which it sees. The row is read only by a snapshot more than
4,096 batches old. Both alternatives were rejected on paper.
