# Long work yields to sales

## The problem

Beside a load of 20 million rows, sales had a p99 of 8 to 16 seconds. Every member takes in and replays a job at the same moment, as fast
as it can, so each flush of the log queues behind it on a whole majority. An open loop of 200 clients then falls behind once a sale takes 20 ms.

## What to steer by

| Option | Verdict |
|---|---|
| A fixed rate, as a setting | Wrong on every disk but one, and slow at night. |
| The round trip of the job's own fragments, against a fixed limit | A prototype did that, and took the worst second from 4.8 s to 0.15 s. But it is blind once the upload is over, which is early: the log takes 6 million rows in 1.9 s, and the workers need 8.7. An index build has no fragments. And a distant group is always over a fixed limit. |
| The disk's queue | It misses links and cores, and does not say whether anybody suffers. |
| **The latency of ordinary commits, against what is usual** | Chosen. It is what we want to protect. It is gossiped, since a member without clients is still part of their majority. |

The usual latency may not rise while a job works, or an hour's job would ratchet it up. The exception is a job that is already at its least share, and so is not to blame.

Slowing a job that clients wait for would only lengthen their wait. So a waiter for its lock, on any member, lifts the limit.

## Pausing one long statement

| Option | Verdict |
|---|---|
| `SIGSTOP` | It would often stop the backend with the WAL's locks held, and so stop the appliers. |
| A cgroup's `io.max` | It needs privileges and a rate, and has the same inversion. |
| Hooks in the table's access method | They miss the writing of an index, and `CLUSTER`. |
| **A signal whose handler sleeps, unless interrupts are held off** | Chosen. Every lightweight lock holds them off. A spinlock does not, but the scheduler can take a core at that point too. |

## Bursts

Pacing cannot spread what the kernel collects and writes at once. So a file's new pages are sent on every 40 ms during a load, and not every 500.
A spool is written back as it grows, and the origin's vacuum flushes as it goes. Dropped files and spools are truncated by 8 MB at a time.
These went in together, and have no figures of their own.

## A member that never votes

With one member of five dead and one worker frozen, only a bare majority was ready, and we waited for ever rather than go on with no member to spare.
But a table that stays reserved is an outage now, and a further crash is only a risk. So that wait is longer than the usual one, and bounded.
If not even a majority gets ready, the job is aborted.

## With no sales

Seconds, on five members that share one machine, at the same sizes on quorum PostgreSQL. The total is the range of two runs, and the parts are from one.

| | PostgreSQL | Interlock | The statement | Encoding | Vacuum | Claims | Replay |
|---|--:|--:|--:|--:|--:|--:|--:|
| `COPY` of 6 million rows, with a primary key | 8.0 | 21.7 to 22.9 | 8.6 | 3.2 | 0.7 | 0.5 | 8.7 |
| `DELETE` of a million | 0.66 | 4.3 to 4.5 | 1.1 | 0.7 | | 0.4 | 2.3 |
| `pgbench -i -s 50` | 9.4 | 20.0 | | | | | |

**The targets of twice and four times are missed, and we changed nothing for them.** The statement and its replay alone take 2.2 and 5.2 times
PostgreSQL's time, and a profile of both is flat. Overlapping the vacuum and the claims would gain a twentieth. What would reach the targets is to
replay while the statement still runs, which [we rejected](large-transactions.md#when-its-changes-enter-the-log) for what it does to savepoints and to other writers, or to replay in
several backends that commit as one.

## Beside sales

At `c5ebe2e` the load of 20 million rows had a p99 of 33 ms, and three other steps missed 50 ms, by up to 60. In an earlier run its share of time was mostly 0.1 to 0.4,
so it took minutes. We tried no other constants, and a looser limit than 4 ms may do as well. The figures are in [scenario-runs](scenario-runs.md#long-work-beside-sales).
