# Pacing by window or by rate, and who counts as lagging

**The problem.** Galera and Group Replication slow everyone to their slowest member. Here a slow
minority must step aside, and only a slow majority may hold writers back, without stop-and-go.

**Answers are delayed, not proposals.** A write set that waits before it is logged has an ageing
snapshot, so pacing proposals would turn slowness into conflicts. Ours is logged at once and its
client is told late. The gateway counts unanswered commits, so new work waits before its snapshot.

**Lag is judged against the median member**, not against the log. One long entry stalls every member
at the same place, and so makes nobody lag. Both of these were decided on paper.

## Window against rate

Both were built. The **window** answers up to a fixed distance ahead of what a majority has applied.
The **quota** (`1a485ae`, undone by `c485dda`) grants answers at the majority's measured rate, less
what works off any excess backlog in a second.

In `flow/simulation.rs`, with 10,000/s offered and three of five members slow. Commits in each
100 ms, as mean ± standard deviation (least), and the greatest lag in transactions:

| The majority | Window | Lag | Quota | Lag |
|---|---|---|---|---|
| has just dropped to 6,000/s | 614 ± 87 (511) | 1,912 | 615 ± 100 (537) | 2,518 |
| stays at 6,000/s | 600 ± 12 (579) | 1,378 | 600 ± 4 (596) | 1,470 |
| drops again, to 1,000/s | 99 ± 13 (76) | 1,460 | 98 ± 64 (**0**) | 2,684 |
| is frozen 100 ms in every 200 | 600 ± 395 (200) | 1,419 | 600 ± 177 (421) | 1,521 |

With `interlock bench slow-majority --rate 3000 --seconds 48 --services 200`, the two side by side on a
machine that other work kept at a load average of 120 to 210:

| | Window | Lag | Quota | Lag |
|---|---|---|---|---|
| First run | 240 ± 37 (130) | 1,004 | 240 ± 36 (162) | 1,061 |
| Second run | 241 ± 49 (101) | 1,050 | 241 ± 53 (18) | 1,107 |

**Kept: the window.** On a real group the machine's noise hides any difference. In simulation the
quota is smoother while the majority's average speed holds, and clearly so when the majority
stutters. But it acts on an estimate, so when the speed drops it overshoots and then stops sales to
make up for it. That is the failure that we most want to avoid. The window also has fewer constants to tune.

## Stepping aside and coming back

**A bug.** Under 8,000/s, four of five restarted members went online and 26 ms later were lagging
for 4 to 7 s. Lateness gathered while working off the backlog was held against them. It is now
forgotten while a member recovers or is past the staleness bound, and
`a_member_that_has_worked_off_its_outage_stays_online` holds that.

**A slow return that is meant.** A member that stuttered is online 6 s after it is left alone, because
its lateness is averaged over 3 s and must fall from nearly all of the time to a tenth. A shorter
memory would bring it back sooner, and would also let a passing hiccup send a member's clients away.
We left it. The runs are in [scenario-runs](scenario-runs.md).

## A slow disk and a slow link

`bench slow-disk` and `slow-link` strike the leader, so they show the hand-over and then a slow follower.

**A bug.** A follower 50 ms away stayed online, and held the group's p99 at 136 to 180 ms. It hears the
others' gossip as late as it hears of the commits, so it never saw itself behind. Comparing clocks was
rejected on paper, since nothing else trusts them. The leader already times a ping to each follower,
and now tells one that is far, which counts that as lateness. The price: a member placed on another
continent on purpose serves only local reads while the group is busy.

After the fix, 4,000 sales/s on five members for 48 s, in a debug build, the two runs side by side on
an otherwise quiet machine. All sales committed, and neither member flapped.

| Fault | Handed over after | Stepped aside after | p99 |
|---|---|---|---|
| Flushes take 50 ms | 1 s | 2 s | 14 ms |
| Then 500 ms | | | 7 ms |
| 50 ms each way | 2 s | 4 s | 1.2 s until the hand-over, 170 ms until it stepped aside, then 7 ms |
| Then 80% of the log's bytes | | | 8 ms |

Each was online 0.4 s after the mending.
