# Applying a backlog when the data exceeds memory

## The problem

A member that was away for an hour must apply faster than the others sell. With data four times memory it managed 1.6 times their peak.
Each sale makes it read 1.6 pages and write one.

## What limited it

`scripts/measure-memory` gives one member four cores, 1 GB and 4 GB of data. We restarted it with different settings during one long backlog, on a quiet
EPYC machine, and sampled what its appliers waited for. Each row is about 4 s, in this order.

| Appliers | Commits a second | CPU for each, µs | Disk operations a second | Appliers waiting for their turn |
|---|--:|--:|--:|--:|
| 2, the old default | 20,970 | 95 | 52,000 | 2% |
| 4 | 32,978 | 95 | 80,000 | 12% |
| **8** | 38,881 | 86 | 93,000 | 16% |
| 16 | 33,937 | 102 | 85,000 | 30% |
| 8, merged and sorted | 36,245 | 96 | 89,000 | 16% |
| **8** | 33,269 | 106 | 83,000 | 12% |
| 8, merged and sorted | 37,021 | 93 | 93,000 | 18% |

First the number of appliers was the limit. With eight, the member uses 3.4 of its four cores, and nearly all that the disk gives: a small program got 97,000 random
operations a second from a disk of this kind. Over 40% of the CPU is the kernel's, for reads and writes.

That disk also explains [our earlier trial](busy-rows.md#data-four-times-memory), in which more appliers and larger batches gained little. Three members shared
it, and 2.6 operations for each sale on each of them allow about 12,000 sales a second, or a backlog at 37,000.

## More appliers, without a mode

| Option | Verdict |
|---|---|
| All appliers while the member's standing is *recovering* | Rejected on paper. One that is online but behind needs them too, since its clients wait for it. |
| Two numbers: the appliers that take any batch, and those that take only full ones | Built for the table above. A full batch takes 25 ms with cold data, which is too late to call for help. |
| **A batch joins others only with 16 commits for each of them** | Chosen. It needs no new setting and no state. |

A dedicated machine gets two appliers a core, since they wait for the disk. A shared one gets one, so that a member that catches up stays within its share.
Batches still commit in order, each with its position, so nothing changes for snapshots or crashes.

## Merging and sorting: built, and undone

`9f0ae67` joins the write sets of a batch that do not conflict, sorts their rows by table and key, and inserts many rows at a time. It gained nothing that we could see, above or in memory.
There we switched it every half second on a busy machine: 27, 20, 25 and 21 µs a commit with it, and 19, 26, 22 and 26 without.

Sorting saves a read only where two sales of one batch share a cold page. Among 500,000 pages that takes batches of some 100,000 sales, and among the 100 million pages
of 800 GB, batches of 20 million. So much larger batches would have improved our measurement and not a real member, and we did not build them. Pages that are shared because they are popular are in memory anyway.

Net effects were rejected on paper. The tenth of the sales that is for busy seats meets pages in memory, so writing each such seat once would save under 1 µs of 95.

## Reading ahead

An update that is not HOT adds an entry to every index, and those leaves were read one at a time. A third walk now reads the old row, and asks for them if an indexed column changes or the page is full.
A backlog of 8,000 such updates on a table with three indexes, evicted from the cache, with two appliers, taking turns on a busy machine:

| | Commits a second |
|---|--:|
| `ed69019` | 5,178 / 5,865 / 4,359 |
| With the third walk | 11,626 / 9,246 / 8,358 |

A sequence's lease also ended prefetching for the rest of its batch, and no longer does.

## What we got wrong

- We expected the same gain for transactions that notify, and a commit message says so. There was none: 2,100 a second before and after. Each is a batch by itself, so there is nothing to read ahead.
- We read the wait event `Extension` as the lock for extending a table, and nearly set out to cure that. It is an applier waiting for its turn.
- **We overestimated four cores, twice, and so have no figure for the rate within 50 ms.** The first search failed at every rate from 6,000 up. We blamed `pgbench`, which blocks while it prepares a statement,
  and the sequence that gave it ids, changed both, and began the second search higher still. The member holds about 7,000 a second. The script now begins at 4,000, and has not been run at full size since.

## The rate with clients

[The figures](../docs/performance.md#data-four-times-memory) are incomplete, but some suspects could be judged.

| Suspect | Evidence |
|---|---|
| The kernel's read-ahead | No. A sale reads 13.6 kB, which is the 1.7 pages that it needs, although the device allows 8 MB. |
| Page images | About 2 kB of the 10 that a sale writes, and 3% of an applier's CPU. Spacing checkpoints cannot help, since a cold page is seldom written twice between them. |
| Checksums | 2% of an applier's CPU. |
| Backends that write dirty buffers themselves | Likely. Under overload that was 39% of the samples of clients' backends and 18% of the appliers'. But with an eager background writer and `backend_flush_after`, two runs missed 7,734 a second as the default did, so we changed nothing. |
| Double buffering, and the split of memory | Not measured. |
| PostgreSQL itself | Alone, under the same limits, it keeps 0.57 of its rate. |
