# Why the log is not compressed

**The question.** An hour at 30,000 sales a second is 35 GB of log. `b1fc1ab` compressed each proposal with LZ4 at its origin. Does that pay?

We took 60,000 entries from a member that sold 1,000 seats a second, and joined neighbours to stand for the batches of a busier one. The C library compressed them.

| A proposal of | Shrinks by |
|---|--:|
| 0.5 kB, as they were | 1.36 times |
| 2 kB | 1.87 times |
| 5 kB | 2.11 times |

`b1fc1ab` had measured 1.94 times on entries of 3.2 kB, at 806 MB/s, and 2.30 times at 252 MB/s for Zstandard.

**It would gain** about 140 of a sale's 280 bytes. That is under 1% of what a cold sale writes, and 7% of one in memory. The leader would send each follower 4 MB a second in place of 8, and
the same room would hold twice the absence.

**It would cost** about a third of a microsecond for each sale on the thread that keeps time. Each member would also expand every entry twice, to check it and to certify it, and a leader that stamps proposals a third time.
Every limit that counts the bytes of entries, on queues, on a read for the certifier and on its checkpoints' spacing, would need another look, since a block can expand 250 times.

**It is not ported.** Processors limit the rate, and neither the log's bytes nor the network does. [The default retention](log-retention.md) now covers the hour. It would pay
where traffic between zones is charged for, or the log's volume cannot have 120 GB. No member was run with it for this entry.
