# An hour of log, and catching up from it

**The problem.** An hour at 24,000 sales a second took 29 GB of log, and nine members took over half a gigabit at the leader. A return from so much log had never been run.

## Compression

One segment of 33 MB from a real run, with a median entry of 3.2 kB, through the C libraries on one core:

| What is compressed | LZ4 | Zstandard, level 1 | Also shrinks |
|---|---|---|---|
| **Each proposal, by its origin** | **1.94 times, 806 MB/s** | 2.30 times, 252 MB/s | The network, the disk's writes and the caches |
| Each flush, by every member | 2.13 times | 2.66 times | The disk's writes |
| Each closed segment | 2.21 times | 2.84 times | Nothing, and it is written twice |

We took LZ4 for each proposal. It is done once, and its Rust library has no unsafe code, which matters for bytes from a socket. A body is compressed if it is shorter than
its commands, so there is no flag, and older logs can still be read. Bodies over 512 kB are left alone, because the thread that keeps time does this work. A member expands each
entry twice: to check it on arrival, and to certify it.

A proposal mixes the rows of several clients. Somebody who can write rows and also watch the size of the members' encrypted packets could in principle guess at others' rows, as with any
compression under TLS.

## Catching up

A member was down for four minutes at 20,200 sales a second, beside a delete of 30,000 rows each second. It needed 130 s, so an hour would have missed the goal of 30 minutes.

- **The leader sent a gigabyte in about five seconds,** and the others' p99 went from 200 to 590 ms. It now sends old entries at most 32 MB a second faster than the log grows, unless nothing is
  committing. The price is that the member counts towards the majority some minutes later.
- **It applied 92,000 sales a second until it reached the deletes, and 48,000 from there,** with half of its cores idle. Each delete is a job, and a member tried no job until it had caught up, lest the job be
  what had crashed it. So it replayed each at its commit, while all appliers waited. It now tries large transactions as any other member does, unless something has failed since it started.

With both changes, a member that had been down for five minutes applied 74,000 sales a second where the old build applied 45,000, and the others' p99 did not move.
[After an hour](../docs/separate-machines.md#an-hours-outage) it was much the same. No test covers the second change: a job is tried early only if thousands of commits lie between its `Prepare` and its commit.
