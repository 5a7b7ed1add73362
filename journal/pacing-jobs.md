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

### What checkpoints had been doing for us

After a faster replay and timed checkpoints had gone in together, the sales' p99 beside a large load was 102 to 610 ms in five steps, where it had been 58 to 110 in three.
We suspected the throttle, since a worker now writes more in its share of time. So we recorded each second's share, what each kind of process wrote, and, with `cachestat(2)`,
how much of the tables' files lay dirty in the kernel. That was on a busy machine, with three members and 3,000 sales a second.

The throttle coped: it gave the faster worker a share of 0.1 to 0.5, seldom its floor. But two writers left their pages with the kernel, where no throttle sees them until a checkpoint flushes the file.

- **`COPY`, `CREATE TABLE AS` and rewrites write each page twice:** as zeroes, and 16 MB later from their ring of buffers. We had sent on only the zeroes.
- **A worker whose load exceeds the buffer pool** evicts its own pages.

At `ed69019` a load's WAL forced a checkpoint every three or four seconds, which kept the bursts small by accident. Spacing the checkpoints made them larger.

| The client's `COPY` of 20 million rows, one run each | Most MB dirty | The sales' p99 in ms, in the seconds when they were flushed |
|---|--:|---|
| `ed69019` | 202 | 53 to 120, five times; otherwise mostly 15 to 45 |
| With timed checkpoints | 598 | 133 and 112, then 126; otherwise mostly 15 to 45 |
| Write-back starts 20 MB before the file's last known end | 17 | There were no such seconds, but other work on the disk caused worse ones |

We repeated the last two rows three times in turns. Without the change, 970 to 980 MB gathered each time. In the quietest pair the worst second had 261 ms, at the flush, against 28 with the change.
In another it had 111 at the flush, and 270 later with nothing dirty, against 52. In the third the machine was overloaded, and sales fell two seconds behind with the change and 0.2 without.

Workers now run with `backend_flush_after`. With a load of twice the pool, on two members, that took the most that was dirty from 1,568 MB to 127.

| Option | Verdict |
|---|---|
| Halve the throttle's start, floor and slope | Not tried. It would not have touched these bursts. |
| Frequent checkpoints again | They were [the cause of another tail](checkpoints.md). |
| `backend_flush_after` for every backend | It would also cover autovacuum, and large updates and deletes. But every sale evicts a page once data exceeds memory, and we have not measured that. |
| Let the usual latency rise more slowly at the least share | When another program flushed 12 GB, it rose from 3 ms to 25 within twelve seconds, and was back four seconds later. The share stayed near its floor until the disk was free, so we left it. |

[In turns with `ed69019`](../docs/scenarios.md#with-a-loads-pages-written-back-as-it-goes), at 8 million rows, the worst step had 32 ms against 68 on a quiet host, and 255 against 59 and 418 on a busy one.
That is one run each of the new build, so it does not show that these bursts were the whole cause. Nor do we know why sales once fell 21 s behind during `CLUSTER`.
A sort's temporary files still lie dirty until they are deleted. No test guards the write-back, since the kernel flushes by itself if one waits.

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
several backends that commit as one. [Later work](fast-replay.md) showed that this was partly wrong.

## Beside sales

At `c5ebe2e` the load of 20 million rows had a p99 of 33 ms, and three other steps missed 50 ms, by up to 60. In an earlier run its share of time was mostly 0.1 to 0.4,
so it took minutes. We tried no other constants, and a looser limit than 4 ms may do as well. The figures are in [docs/scenarios.md](../docs/scenarios.md#long-work-beside-sales).
