# Fewer wake-ups between members

## The problem

[A sale costs 927 µs](where-the-time-goes.md), of which consensus, the replicator, the log and the appliers take 360. A lock or a barrier takes 4 ms on loopback.
The leader's replicator waits for a core 38% of the time. The guess was that these serial stages hold the group back.

## How it was measured

Two runs of one build differ by 5%, which is more than any change here gains. So a throwaway build had a switch for each, and all were set at random every 260 ms within one run of about a minute.
The figures are each switch's effect, averaged over the others' settings. The machine and the load are those of [the table](where-the-time-goes.md), with 600 clients.
For p99 the switches were set once a second. "Dedicated" is three pinned loops, and real-time priority on the other two cores, with 700 clients.

| Change, % | Sales, ±0.6 | CPU a sale | Sales, dedicated | Sales, 100 clients | Kept |
|---|--:|--:|--:|--:|---|
| Small blocks from mimalloc, on huge pages | +3.3 | −3.3 | | | Yes |
| Large blocks too | +0.9 | −0.7 | | | No, see below |
| A lane writes once the thread has done all that is ready | +1.6 | −0.3 | −1.0 | +3.9 | Yes |
| Grants go from the socket's thread to the proxy | +0.7 | −0.7 | +1.2 | +1.9 | Yes |
| A barrier wakes its caller once | +0.5 | −1.1 | +0.8 | +0.4 | Yes |
| A read wakes nobody while a question is under way | +0.1 | −0.3 | +1.2 | +0.9 | Yes |
| Senders are woken outside of the locks | +0.5 | −0.1 | −0.2 | −1.1 | Yes |
| The lock manager's thread gives way to the appliers' tasks | +0.2 | 0 | −0.3 | +0.2 | Yes. The leader's clients sell 2 to 3% more. |
| Followers' consensus threads pause for 300 µs | +0.2 | −3.6 | +3.0 | −10.1 | No, see below |
| The leader's does | −0.2 | −1.6 | +1.7 | −13.4 | No |
| Replicators pause for 200 µs, on followers; on the leader | +0.2; −0.1 | +0.6; −0.7 | −2.5; −0.5 | | No |
| Lock notes wait for the next barrier's question | +0.2 | −1.3 | +1.6 | +0.2 | No |
| 800 µs between a member's questions | −0.5 | −0.7 | −0.3 | | No |
| 2 ms between rounds | −1.1 | −3.2 | −1.1 | | No |
| Rounds overlap after 0.9 ms | −1.1 | +2.1 | | | No |
| Followers forward proposals at once | +1.6 | −1.3 | | | Not yet. It was not tried with nine members. |
| Batches overlap from 6 commits; never | −0.8; −2.0 | +1.0; −1.1 | +0.4; −15.2 | | No |
| Reno for BBR, between members; to clients | +0.5; −0.4 | −0.8; +0.7 | | | No |
| A scheduler slice of 100 µs for consensus, log and replicator | +1.9, +0.9, +0.1, 0 | +1.7, +0.9 | | +1.6 | No |
| The same for the appliers | −2.9 | +1.9 | | | No |
| Six times the weight for the member's autogroup | +1.9, +1.8, +4.4 | −0.3 | | | No. It needs a privilege, and is the session's. |
| `SCHED_BATCH` for loops and lanes | +3.4, −0.5 | −6.3 | +1.0 | +5.6 | It belongs to the gateway. |

Several figures in a cell are of separate runs. The allocator, overlapping rounds, forwarding, Reno and the appliers' slice were measured while the machine's host was busy, at 15,500 sales a second.

**The tail.** A pause of 200 µs in all consensus threads lowered p99 by 24% with four loops, and by 11% with three (±3). Real-time priority for the serial threads *raised* it by 45%, probably because they then take a loop's core for each message.
A third of those samples had that priority, so the pause's gain may all be there.

**A pause that grows with the load was built, and taken out again** (`4a9e7ea0`). It began at 17 commands a round, and reached 200 µs at 29. Switched within runs of the finished build, without real-time priority, it left p99 as it was (±1.6%),
and cost 2.5% of the sales with 640 clients and 2.8% with 250. Optimistic sales lost 5.3% with 160 clients and 3.7% with 700 (±1.6). It may still pay under real-time priority, which a dedicated machine has by default.

## The wrong guess

**The serial stages are not the limit.** With real-time priority they wait 1 µs for a core, and a lock still takes 3.3 ms. Their cost doubles, since their batches shrink.
Making each of a lock's four passes through a consensus thread slower by up to 300 µs does not change the rate. Only less work has helped, and 1% less gives between 0.5 and 1% more sales.
So the lock table was not redesigned. The manager takes about 15 µs of a sale, going by the difference between the leader's replicator and a follower's.

## The appliers

They take 32 µs a sale on each member. Going by batches of 31 and of 55 commits, about 110 µs of a batch is fixed, so larger ones could save a tenth at most. Relations, index state and the snapshot already last for a batch.
Their profile is flat: `_bt_compare` and PostgreSQL's hash tables have under 6% each, and pgrx's guards around calls into PostgreSQL 5%. Nothing there is worth 1% of a sale, and nothing was changed.

## Why large blocks stay with glibc

With all blocks from mimalloc an idle member had 55 MB of its own instead of 9, and a gigabyte of addresses. Those count against `ulimit -d`, by which a member judges whether a large value fits.
mimalloc also keeps a freed block for a second or more. With blocks of up to 8 kB and arenas of 32 MB, an idle member has 35 MB, and a busy one 120 instead of 85.
Turning its huge pages off is no option: it does that for the whole process, PostgreSQL inherits it, and the appliers then took 16% longer.
