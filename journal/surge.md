# The surge

An independent test of the default mode under load found four ways in which a crowd, or one slow link, cost everybody else their sales. Each has a file in [bugs](bugs/README.md).
This entry has the decisions.

All figures are from a machine that was busy with other work, at a load of 120 to 150 on 32 cores. They are single runs of a debug build unless they say otherwise, so trust only large ratios.
The first column is that test's own, at `a630f14d`.

| | Before | After |
|---|---|---|
| Other trains, alone and beside a crowd of 600 | 114 and 7 a second | 102 and 84; with lanes 75 and 82 |
| The same, if all sales begin with `SELECT now()` | 104 and 3, in a release build of `498a427d` | 84 and 73 |
| A row at twice its capacity, with buyers who leave after 2 s | Under a quarter of its capacity is served in time | 49 of 55 a second. 677 were refused, and 83 left. With lanes, and logins made beforehand: 56 of 65. |
| 36 and 72 kiosks that think for 1.5 s, on 43 backends | Almost none commits | 23 and 29 a second, and none is rolled back. Without lanes 23 and 27. |
| Nine clients, before and 20 s after the leader's link gets 7 ms slower | 1,139 and 56 a second | 269 and 241; at a load of 60, 615 and 575 |

## A leader that is slower than its peers

| Option | Why not |
|---|---|
| Lower the leader's own threshold from 20 ms to 2 | Four pings in a row are 0.8 s, which a busy machine gives by chance. And a leader that is frozen in short spells pings only while it runs. |
| Go by the shortest round trip of a window | Noise cannot raise it, but it misses that frozen leader too. |
| **A second, slower count in the followers' watch** | Chosen. It needs no new message, and a majority must complain within one second. |

An answer is slightly late if it takes over 2 ms and four times the follower's own reach. That adds one strike, any other takes two away, and a complaint takes 40.
So over two answers in three must be late. In 98 tests of real groups, at a load of 150 to 390, 93 of 1,217 answers were, and no count passed 4. Behind the slow link 19 in 20 were, and the lead moved after about 12 s.

A leader whose thread is saturated is steadily late, and so would its successor be. Hence nobody complains of slight lateness for five minutes after a change that followed complaints.

Not reached: a leader that is frozen for 20 ms in every 25 is late in about 72 answers of 100, by reckoning. That takes about a minute to add up, and was not run.

## A crowd waits by itself

| Option | Why not |
|---|---|
| Ignore a shape where one of its values predicts the row | A constant, or a class that most buyers want, is a value too, and all sales have it. |
| Trust no fingerprint that has been wrong | Others who are stuck in the queue are two in a hundred, so the mistake is forgotten before it is repeated. |
| Require the values that all writers had | One connecting journey, or one stranger in a convoy, would end it. |
| **Require the values that 15 in 16 writers have** | Chosen. It needs no sighting of the others, so it holds from the crowd's third commit. |

Where no value tells, a long queue is not joined on the shape, if that has lately been wrong. The crowd's own buyers then lose once before they queue.
In the second row above the crowd's median sale took 10.3 s, against 8.7 s where a value told.

Still open: sales that no value tells apart are held up if their first statement has a constant, or if the crowd is so small a share that their whole shape takes one turn.

## Bounded queues

| Option | Why not |
|---|---|
| Refuse whenever the expected wait is over half a second | A hundred clients of pgbench on a slow machine would get `53000`, and end. PostgreSQL has them wait. |
| Refuse only past 512 waiters, as the pool did | The row of the third line is useless with 93 waiters on each member. |
| Only drop those who have left | The oldest waiter is then always about to leave, and does so while it is served. |
| Drop whatever a client sent before it closed | A client may send a write and close at once. PostgreSQL runs that. |
| **Refuse past 512, or once clients keep leaving** | Chosen, with dropping after half a second's wait. Those who leave show how long the others will wait. |

The limit that leavers set lasts 30 s, since nobody leaves while it holds. A lasting overload of a short queue therefore relapses for a moment twice a minute.
Up to 512 clients on each member who never leave are never refused, however long the wait.

We got the count of a crowd wrong twice, and the simulated row showed both. Capped at 513 clients, it lapsed whenever some aged out. And 300 clients counted as 600 while each was both waiting and lately refused.

Turns that pass without a write were first taken to show one long holder, behind whom nobody is refused. But in an overload most holders lose, so a loss now shows that the row is moving too.

## Work that has begun

| Option | Why not |
|---|---|
| Evict after 5 s of idleness, and not after one | Kiosks that think for 6 s collapse in the same way. |
| Evict only when nobody has got in for 5 s | Forgotten transactions could leave a role one backend for good. |
| Learn how long clients think | Nothing is learned if the first wave is evicted. |
| **Both of the first two, but idle transactions may keep half of the backends** | Chosen. The youngest goes, so the older half finishes however long it thinks. |

Two more causes came to light. A lane that was silent for a second closed for any role that was short of backends, with all its transactions. And a transaction that needed only a lane queued behind those that needed a backend.

## The scenario

`interlock bench surge` has run only in a debug build, with five members and the driver on six cores that compilers shared. There a sale took about 60 ms at half the peak.
**It missed every goal,** and these figures cannot say how much of that is the machine's. The audit passed.

| | Goal | `--seconds 42 --clients 100 --services 200` | `--services 400`, while the machine's load doubled |
|---|---|---|---|
| Sales within 5 s, against the peak | 90% | 39% of 1,160 a second | 11% of 3,430 |
| Refusals | Within a second | 0.7 s at the median, 1.7 s at p99, 17 s at most | 0.7 s, 4.3 s and 18 s |
| Normal again | After 5 s | Not in the 7 s that were left | Not in 15 s |
| The hot train | | 1 to 16 sales a second | 1 to 2 |

What to look at next:

- A turn's holder has no precedence after its first statement. In an overload it outstays its turn, and the row saw 8 to 18 losses for each commit.
- Only first statements need a pass for a lane, so nothing bounds how many transactions share a saturated core.
- Many tries outlasted the 5 s after which a client moves to another member, so logins went on throughout.
- At half the size the hot train has under 512 clients on each member, so only leavers could bound its queue. We suspect that the driver keeps a connection open after it has given up on it, so that none is seen.
