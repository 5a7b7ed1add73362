# Hot rows

With no help, 300 clients on one row got 341 commits a second, and one member alone aborted 85,000
attempts in seven seconds to commit 415 of them. `crates/gateway/src/hot/README.md` describes what
was built. This is why.

## The figures, and how little to trust them

All are single runs of 4 to 12 s, with 60 clients a member, on 32 cores **shared with other builds and
tests** (load average 50 to 290). The same build gave 92 to 425 interactive commits a second within six
minutes. Only differences of several times mean anything. Nothing here has been run on a quiet machine.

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

Those in bold miss the goals of 100 ms and 500/s. Whether the noise explains them is not known.

## Turns, or one owner

Forwarding a hot row's transactions to one member was **not built**. Its upper bound was measured by
pointing all clients at one member, which leaves out the forwarding itself:

- With no other help, `hot` got 198/s. Only the applier commits, so even on one member a row changes
  once a round. An owner would need the queue and the convoys too.
- With turns, `hot-interactive` got 608/s, against 488/s spread over five a moment before. That is within
  the noise, and forwarding would add a hop to each of the holder's statements.
- With convoys there is no figure: twice the driver's 300 logins to one member timed out.

Spread convoys already carry several times the goal, and forwarding would have to move sessions between
members.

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

## Not done

- A session that keeps its backend takes no turns.
- A query string of several statements takes a turn, but joins no convoy.
- A look-up by a unique key other than the primary one counts as reading the whole table.
- A client that cancels while in line is answered only when its convoy has run, and may have committed.
- Several hot rows, and one that moves, are tested only in the pure core and by `interlock verify`'s two.
