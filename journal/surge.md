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

`interlock bench surge` [first sold 28% of the peak](lane-and-crowds-measured.md#the-surge) on a quiet machine. We ran it small, with three members and the driver on eight cores of a busy one, and traced every turn, place and backend.
That showed these causes:

| Cause | What showed it |
|---|---|
| [The crowd prepared its statements in backends](#named-statements), and kiosks kept those | A third or less of the sales ran in lanes. |
| [Lanes let the whole crowd in](bugs/lanes-admit-a-whole-crowd.md) | Once that was mended, a barrier took 70 to 130 ms, nearly all of it in the loop's own queue. |
| [The hot train fell out of its turns](bugs/hot-train-falls-out-of-its-turns.md) | In 4 s, 56 of its buyers got a turn, and 275 took a place at the row. |
| [One client that hung up slowed all logins](bugs/one-walk-out-slows-all-logins.md) | 300 to 1,400 logins were refused each second. |
| The driver kept the connections that it had given up on | At full size it ran out of files. It now closes them. |

### Room in a lane

| Option | Why not |
|---|---|
| Count whole transactions | Those that think would have to be told from those whose sockets the loop has yet to read. |
| Control the rate of admissions by the loop's lag | It needs a target in milliseconds, which a slow machine never meets. Not built. |
| Let a crowd in only while under 3 statements are under way | The core was as busy, with smaller batches. Sales fell from 2,300 a second to 1,700, and regulars gained a seventh. |
| Refuse early, once for each sale | A refusal is three round trips, or half a sale. Without them, sales rose from 1,530 to 1,720. |
| **Count later statements: 24, and 6 for a crowd beside regulars** | Chosen. |

Those are single small runs, whose peaks differed by up to an eighth.

### Named statements

| Option | Why not |
|---|---|
| Parse as a statement of the transaction, which keeps its table locks | It would take the snapshot, so the first statement could be neither run again nor given a turn. And a table that was only parsed would count as used. |
| Always parse in a lane, apart from the transaction | A migration between a block's Parse and its Bind could fail it, where PostgreSQL has the migration wait. |
| **Do so only while backends are short or there is a crowd** | Chosen. Spare backends already have that difference. |

### At full size

Single runs of `--seconds 42 --services 1000` on a quiet machine of 32 cores, which the members and the driver shared. They had all of the above, but losers did not yet teach who wants a row, and the driver kept its connections.

| Statements for a crowd | Peak | Sales within 5 s | Refusals: p50, p99 | Hot train, before and after the kill |
|---|--:|--:|--:|--:|
| 6 | 12,184 | 67% | 67 ms, 5.8 s | 3 and 8 a second |
| 4 | 13,996 | 68% | 537 ms, 10.6 s | 2 and 37 |

Three more runs, one of the full length, ended without a report for lack of files. In all five, regular sales fell below 700 a second, and were not normal again within the run.
Small, on eight cores, sales were 85 to 120% of the peak until the kill, refusals took under 0.6 s at p99, and the hot train sold 18 to 54 a second.

### A sudden crowd

`hot-sale` lost its first seconds to two things. Some 170 transactions queued for the row's lock, and heard of their losses one by one, each after a convoy of 45 ms. And reruns that could not ride yet queued for turns, with the convoys behind them.
We saw up to 481 commits go unanswered for the driver's 5 s in that way, which explains the 28 of an earlier run. With both mended, 5 s on the quiet machine sold 1,839 a second on 20,000 seats and 1,983 on 200,000, against 1,286 and 1,651.

A row whose riders all ran alone sold 10 to 20 a second there. Schema changes make convoys lose until their riders go alone, so that is the likely cause of [the ten a second beside schema changes](histories-with-the-lane-on.md). We did not run that again.

### Open ends

- **At full size the driver is starved.** Its threads ran on 4.5 cores, and 14 to 18 of them waited for one at any time. To a member such clients think, so it lets more in, and turns expire. Give the driver cores or machines of its own.
- Regulars go first only at the door. In the loop and the lane their steps wait among the crowd's, so a sale takes over twice as long as at the peak, and their backlog grows. A regular that fails over joins the crowd.
- A turn's holder has no precedence there either, so a hot train sells one seat in the time of a sale under load.
- Enquiries with the text and the values of a hot train's first statement count against its prediction.
- A convoy of `hot-sale` is bound by its one backend, at 0.4 to 0.5 ms a sale, with a flat profile. Step by step, nothing was tried, and turns and places are still two things.
