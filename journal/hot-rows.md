# Hot rows

With no help, 300 clients on one row got 341 commits a second, and one member alone aborted 85,000
attempts in seven seconds to commit 415 of them. `crates/gateway/src/hot/README.md` describes what
was built. This is why.

## The first figures, and how little to trust them

All are single runs of 4 to 12 s, with 60 clients a member, on 32 cores **shared with other builds and
tests** (load average 50 to 290). The same build gave 92 to 425 interactive commits a second within six
minutes. Only differences of several times mean anything. The later sections are from quiet machines.

Five members, the yardstick; every run passed its check. Latency is from arrival, so it is seconds
wherever the rate is not kept.

| Variant, by commit subject | `hot` at 2,500/s | `hot-interactive` at 500/s |
|---|---|---|
| No help: "Let logins pass the queue, and check a startup role every time" | 341/s; 8 aborts a commit seen by clients; one member got half | 203/s; 42 aborts a commit; 89 gave up |
| Turns: "Find hot rows, and have their contenders take turns before they take a snapshot" | 295/s; none seen; even | 241/s; none seen; even |
| Turns and convoys: "Let contenders join a queue in their predecessor's round, and keep a row hot while they wait" | all of it; p50 3 ms, p99 88 ms | all of it; p50 3 ms, p99 7 ms |

Turns alone buy order and fairness, not speed. Convoys do nothing for the last column: its gain is the
joining described below, and a quieter moment.

More of the last variant:

| | Members | Result |
|---|---|---|
| `hot`, closed loop | 5 | 21,000/s, p99 20 ms; again 19,300/s |
| `hot` at 4,500/s | 9 | all of it; p50 14 ms, **p99 122 ms** |
| `hot-interactive` at 2,500/s | 5 | **488**, 578 and **453**/s; no aborts seen in the first, whose members got 472 to 524 commits each |
| `hot-interactive` at 500/s | 9 | **199/s**, and one commit went unanswered within the driver's limit |
| `bench hot-sale`, 2,500/s (before the joining) | 5 | all of it; p50 11 ms, **p99 146 ms** |
| `bench hot-sale`, 4,500/s | 9 | all of it; p50 39 ms, **p99 183 ms** |
| `bench hot-beside-sales` | 5 | 19,200 sales a second before the hot row joined, 21,200 after |
| `bench reprice`, beside 2,200 sales a second (before the joining) | 5 | 8 batches, at most 3 tries; it had taken up to 29, at another rate |

Those in bold miss the goals of 100 ms and 500/s. Noise turned out to explain only part of that.

## Where a turn's time goes

Every step of `hot-interactive` at 2,500/s was stamped with the clock, in a build made for that. Medians
in µs, for a holder that is not the leader, one run each. [Speed](speed.md) describes the two machines.

| | Xeon, 5 | Xeon, 9 | EPYC, 5 | EPYC, 9 |
|---|--:|--:|--:|--:|
| Three statements, and the client's trips between them | 388 | 406 | 515 | 380 |
| To the leader, and on to a follower's disk | 218 | 280 | 293 | 338 |
| The flush | 239 | 326 | 430 | 408 |
| Acknowledgements, and the news of the commit | 149 | 206 | 293 | 299 |
| Certifying and applying | 165 | 214 | 282 | 256 |
| Waking the next holder | 57 | 65 | 96 | 86 |
| The whole turn | 1,268 | 1,565 | 2,020 | 1,894 |

We had expected to find spare rounds. There were none: 1.00 to 1.02 a turn. Nor was there much to gain by
letting a member keep the turn, since 98 in 100 already passed within a member. Instead a turn is some
twenty steps, each by a thread that was asleep, and waking one takes 30 to 60 µs on these machines.

| Change | Why |
|---|---|
| **A vigil**: the holder's loop, its member's consensus and replicator threads, and the leader's consensus thread look for work without sleeping, for 2 ms | On the holder's member alone, with the next line, it gave 667 against 487/s on five members, in one pair of runs on EPYC. |
| The leader tells the last proposer of a commit first | Each message takes a while to send. That step fell from 299 to 244 µs on nine members, with no gain in the rate that we could see. |
| A write set and the end of its turn are proposed together | With the consensus thread awake, up to one turn in eight took two rounds. |
| A member's contenders join as one run, sorted by loop | The next holder finds its loop awake, and its backend warm. It has no figure of its own. |

Together, taking turns on EPYC, with 400 services, 60 clients a member and runs of 5 s:

| `hot-interactive` | Members | Before | After |
|---|--:|--:|--:|
| Committed of 2,500/s | 5 | 623 / 559 / 560 | 810 / 793 / 786 |
| | 9 | **473 / 444 / 457** | 621 / 691 / 689 |
| p99 at 500/s, ms | 5 | 13 / 11 / 97 | 5 / 5 / 6 |
| | 9 | **713 / 1,147 / 1,065** | 53 / 16 / 49 |

No client saw an abort. In those overloaded runs the least served member got at least half of what the best
served did: a member's run is up to 60 turns long, and 5 s hold only about six for each of nine members. On Xeon,
single runs gave 789 and 640/s before, and 1,010 and 973/s after.

The price is up to three busy cores on the holder's member and one on the leader, while a queue stands
and the log carries nothing else. Where members are a real network apart, the gain will be a smaller share.

Tried and left out: a vigil on every member's consensus thread gave 672 against 673/s on five members, and
599 against 638 on nine. Flushing with `O_DIRECT` took 485 against 442 µs with five writers, and 537 against
577 with nine, in a small program. Rejected on paper: starting the next holder before the commit, which shows it
what may yet be lost; and appending to only a majority at first, which makes one slow follower everyone's.

## Turns, or one owner

Both were built. Forwarding is commit `e2345e3`, which the next one reverts. There the leader owns all hot
rows and queues their contenders in memory, with no joining in the log. A session whose next transaction is
predicted to want one moves to the leader, with its settings and prepared statements, and its own member
relays bytes. It has the same convoys, and the holder's vigil, but its queue is not sorted by loop.

The same runs as above, alternating. Both were measured just before a rebase over other work. Every run passed the yardstick's check, and kept the rate where a
latency is given.

| | Members | Turns | One owner |
|---|--:|--:|--:|
| `hot-interactive`, committed of 2,500/s | 5 | 810 / 793 / 786 | 735 / 745 / 572 |
| | 9 | 621 / 691 / 689 | 602 / 682 / 626 |
| `hot-interactive` at 500/s, p99 in ms | 5 | 5 / 5 / 6 | 3 / 4 / 7 |
| | 9 | 53 / 16 / 49 | 69 / 3 / 4 |
| `hot` at 500/s a member, p99 in ms | 5 | 10 / 7 / 10 | 5 / 4 / 5 |
| | 9 | 28 / 12 / 14 | 6 / 6 / 6 |

It is closer than we had guessed. **One owner has the lower latency**: nobody joins a queue through the log, and
one convoy takes everyone. **Turns have the slightly higher ceiling**, and that is the goal with little margin. An owner
saves two hops at the commit, and pays two for each statement, while the whole queue waits.

We kept turns, also because of what forwarding still lacks. A session never moves back, so its ordinary
transactions load the leader too, and end when the leader dies. Its cancel key stays behind, and its own
types must have the same OIDs on both members.

## Whole sales, neighbours and batches

Quiet Xeon, `interlock bench`. Every audit passed. `hot-sale` had 400 services, and its figures include the
first second, in which the row is found and the backends start.

| `hot-sale` | 5 members, 2,500/s: p99, ms | 9 members, 4,500/s: p99, ms |
|---|---|---|
| At first, two runs of 6 s | 49 / 41 | **148 / 179**, and the second left 235 unserved |
| With `enable_seqscan` off, 8 s | | 73 |
| With `106b269` and the other changes before it, one run | 16 over 10 s | 25 over 30 s; **142** in the first second, then at most 30 |

The clue was that latency rose with every second. The seat map is a table of one row, so PostgreSQL planned to read it
whole, and kept that plan while dead versions added page after page. The extension now has an `UPDATE` planned as if its
table had at least ten pages. The yardstick never showed this, since its seat map has a row for each service.

Before that change, one run each:

- `hot-beside-sales`: 23,288 sales a second for 8 s, and 22,906 once the hot row had joined, which is 1.6% fewer.
  All 2,500 increments a second committed, with a p99 of 36 ms.
- `reprice`, beside 11,210 sales a second: all 7 batches got through within 40 ms, and their client saw no abort.
  The sales' p99 rose from 13 to 22 ms.

## Choices made on paper

**The loser is told at once, and its next transaction waits.** The first plan had it told when its turn
came. But then the whole group waits while that client rolls back, backs off and begins again, or gives
up. Holding back the next transaction gives the same win with no idle turn. It is worse for a pool that
retries on another connection, which is then helped only by its cues.

**One line for each member, not for each loop.** Every convoy costs a round. Nine members with two loops
each would make a rider wait for eighteen.

**One pipeline, not a backend passed from client to client.** Riders run one after the other across the
whole group, so every wake-up between two of them is taken from everyone. The conductor is an ordinary
conversation with no socket, which gave it prepared statements, pre-emption and hand-off for free.

**No savepoint for each rider.** It would let a convoy go on past an error, but that error could be shown
only if what led to it were certified, and a failed unique check leaves no trace of what it read. A rider
that fails runs again alone. The price is that a workload of mostly errors gets only turns.

**A cut after each rider**, though merging would apply one update instead of 64. A row that one rider
inserts and the next deletes would otherwise claim nothing.

**Tables as well as rows for a batch's fence.** The plan was to fence the keys of the write set that
lost. But a batch among busy rows can be pre-empted before it has one, so the extension reports the tables
that it was writing.

## What went wrong

**Joining a queue took a round of its own**, and the leader starts a round only when the last has
settled, or after 2 ms. So each arrival could delay the holder's write set. Now a member that already
has a contender queued sends further joins along with that one's leaving. In alternating runs of
`hot-interactive` at 2,500/s it gave 578 and 453/s, against 300 and 379/s. The leader's batching gap
was to be measured too, but was removed for other reasons first.

**That change brought aborts back**, 0.07 to 0.13 a commit. The likely cause: joins now come in runs from
one member, so in a long queue another member went a second without a turn, thought the row had cooled,
and let its clients loose. A row now stays hot while anyone waits for it.

## Do the tests bite?

With the followers' checks removed, `a_follower_sees_a_prefix_of_the_log_however_it_reads` found a long
fork, and so did `interlock verify`. With the clock not reset, 1,053 riders shared a timestamp. With
deferred triggers left to the end, the first test did not object to that: a foreign key that fails late
only sends everyone to run alone, with the right result. It now has a trigger that records what it saw,
and failed with 1,046 that saw later riders.

A client is never told of a cancel for a transaction that committed. While it is still in line it leaves, and
is told at once. After that it gets whatever the verdict was. With that wait removed, 474 clients were told of
615 sales. The test at first took a `40001` for a failure, but that is right: a cancel ends the gateway's retries.

With interactive turns switched off, none of the four tests of many rows, a row that moves, several rows and a frozen
member had passed after 30 s. With turns, all eleven tests of hot rows took under 10 s together.

## Not done

- A session that keeps its backend takes no turns.
- A query string of several statements takes a turn, but joins no convoy.
- A look-up by a unique key other than the primary one counts as reading the whole table.
- Ordinary sales beside an *interactive* hot row were not measured. A vigil is meant to stay off then.
- A hot row is found only by each member's own losses, though the log shows everyone's queues.
- The tests of many, moving and overlapping rows are of turns. Convoys are tested on one row, and on `interlock verify`'s two.
