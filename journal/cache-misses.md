# Cache misses in a sale

## The problem

A sale of the default mode [costs about 750 µs](where-the-time-goes.md), and 30,000 a second need 540 to 620. We looked for work that could be left out, and found next to none.
A profile by instruction showed waits for memory in its place. **Four changes take about 5% off a sale. The goal needs 17 to 28%.**

| Share of the members' samples, on a busy machine | % |
|---|--:|
| The gateway's own code, mostly at the first touch of a client's state | 17 |
| The gateway in the kernel | 12 |
| Appliers in B-trees, and in finding, pinning and locking pages | 8 |
| mimalloc, reading the address of the next free block | 2.5 |
| pgrx's guards, at no site over 0.1 | 2.3 |
| Lanes, pruning pages | About 1 |

## What each change gains

A throwaway build had a switch for each. All were set at random for one second, and then the other way for the next. Five members sold to 500 or 600 of the yardstick's clients, in five runs of about a minute, and each run passed its check.
The machine had 32 Xeon cores and **a load of over 100**, so it sold only 7,300 to 8,700 a second, and its caches were colder than a quiet one's. Builds had 16 code generation units, and no training.

| Change, % | Sales, ±0.8 | Time for a sale, ±0.4 | Where | Kept |
|---|--:|--:|---|---|
| A thread gets the blocks that it has freed last (`allocator/recent.rs`) | +2.3 | −1.8 | Replicator −5.9, consensus −3.4, gateway −2.5 | Yes |
| A client's task is prefetched before it is polled | +2.4 | −1.4 | Gateway −3.2 | Yes |
| So are its mailbox, session, buffers and lane transaction | +1.0 | −1.0 | Gateway −1.9 | Yes |
| A lane prunes no page that it comes to by an index | +1.0 | −0.7 | Lanes −7.5, appliers +2.8 | Yes |
| Followers forward proposals at once | −0.9 | −0.7 | Consensus +1.6 | No |

The third switch also prefetched a part of the task, so it adds less to the second than its figure says. The finished build was not timed against the old one.

**A second machine could not confirm them.** It had 32 EPYC cores and nothing else to do, but its host took 11 to 17% of the time. In three runs of 42 s, with 700 clients, the five changed the time for a sale by
−1.4, +1.1, −1.5, −0.2 and −1.7% (±1.3), and the rate by +0.1, −2.0, +1.5, −0.4 and +2.9% (±1.6).

## What showed no gain

These ran on that second machine, and the first is worth another trial on a quiet one.

| Trial | Sales, %, in each run |
|---|---|
| Consensus, replicator and log keep to the one core without a loop | +4.8, +9.4, 0.0 |
| Appliers keep off that core | −3.9, +3.9, +1.3 |
| Loops and lanes at nice 5 | +3.2, +3.3, +0.8 with four loops; +2.4, −6.6, −2.5 with three |
| Three loops, with those threads on the other two cores | +0.6, −8.5, +1.8 |
| Three loops, with the appliers there | −2.0, +2.0, −0.1 |

Three loops sold 11,600, 14,400 and 12,000 a second, and four 12,100, 15,600 and 11,300.

## Not built

- **Prefetching an applier's leaves.** To learn which leaf is wanted takes a second descent, which should cost about what the misses do.
- **Calls without pgrx's guard.** It would take dozens of sites to gain 1%, and each needs an argument that no error can jump over it.

## What it costs

A thread keeps up to 32 kB of free blocks in each of 60 sizes. A page that is only read through lanes keeps its dead versions until an applier needs the room, or a vacuum comes.
Prefetching does nothing on other processors than x86-64.
