# The barrier in one round trip

The argument is in [the README of consensus](../crates/consensus/README.md#the-barrier).

## The problem

Every statement of the default mode passes a barrier. A follower asked the leader, which asked everyone: two round trips. A busy leader also rested 1 ms between
confirmations, to save wake-ups. That suited one barrier for each transaction. But a contended sale passes three while it holds its lock, and they took two thirds of that time.

The floor without clocks is one round trip, since a majority must be heard after the read began.

## Options

| Option | Verdict |
|---|---|
| No rest | Taken |
| The asker collects its own majority | Taken |
| Leases: a commit waits until all have received it, and a barrier is local | Not taken. Promise 4 would depend on clocks, and a dead member would stop commits until its lease ends |
| Several questions under way at once | Not tried. A read that just misses a question waits for up to two round trips, which this would end at the price of more messages |

**Whom to ask.** Asking everyone doubles the messages. Our first prototype asked the same members each time, so a dead one cost each barrier 200 ms. The second moved round a ring when they were slow. By reading, that never
settles if the dead are spread round the ring, and a member that reaches only the leader waits 2 ms in each barrier. Now the first to answer a wide question are asked next, and without enough of them each question is wide from its start.

## What each change gains

One build with a switch, on four cores of a machine whose load was 70 to 170, with data in memory. The variants took turns, and all three runs are given. "1 ms" is a relay that delays each direction by 0.5 ms.

**A synchronized `SELECT 1`,** in ms. Three members in a debug build, and one client on each follower:

| | Loopback | 1 ms |
|---|---|---|
| Before | 1.49 / 1.28 / 1.80 | 2.94 / 3.08 / 3.27 |
| No rest | 0.51 / 0.51 / 0.37 | 3.21 / 3.08 / 3.00 |
| No rest, and one round trip | **0.34 / 0.31 / 0.25** | **1.94 / 1.68 / 1.65** |

**Sales a second of `quota` with `--locking`,** from 24 clients for 4 s on the same groups:

| | Loopback | 1 ms |
|---|---|---|
| Before | 461 / 479 / 613 | 214 / 258 / 322 |
| No rest | 438 / 390 / 677 | 224 / 236 / 269 |
| No rest, and one round trip | 464 / 410 / 676 | **356 / 392 / 409** |

**The log alone,** in a release build on loopback: `examples/load.rs` with five members, `readers=1` and `rate=1000`. Processor time is that of all consensus threads, with the commits.

| | Barriers a second | Median, ms | Processor, % of a core | Processor for each, µs |
|---|---|---|---|---|
| Before | 4,623 / 4,275 / 4,469 | 1.07 / 1.10 / 1.08 | 99 / 93 / 93 | 215 / 218 / 209 |
| No rest | 18,043 / 16,511 / 13,916 | 0.23 / 0.27 / 0.30 | 213 / 185 / 161 | 118 / 112 / 115 |
| No rest, and one round trip | 23,560 / 19,168 / 20,779 | 0.17 / 0.22 / 0.20 | 241 / 187 / 212 | 102 / 97 / 102 |

With three members the rates were 2,760, 18,085 and 27,546, as medians. With `readers=8` on five they were 18,360, 87,047 and 99,288; in the worst run one round trip lost to no rest alone, by 58,423 to 63,794.

- **Ending the rest gains only on a fast network,** and one round trip gains most on a slow one.
- **We expected `quota` to double on loopback,** as a prototype had in a release build. Here it did not move. We take it that a debug build on four cores is bound by the processor.
- **The cost:** barriers that never pause keep the consensus threads twice as busy, about 0.4 of a core on each member, and wake them 2.5 times as often. Barriers share questions, so that does not grow with the number of readers.

## What the prototypes had wrong

- **A member with commits that were given up.** The leader's heartbeat used to come before its answer, and mostly showed the fork first. Without it, such a member could take a low index for reached and read its own history.
  The index now comes with its term. We found that by reading, and `a_member_with_commits_that_were_given_up_answers_no_read` fails without it.
- **The asker's own membership** may be two changes old. The first prototype counted by it.
- **Suspects.** The second counted "everyone" as a quorum. Only the leader knows which incarnations have answered its roll call, so the asker now counts only the trusted, and leaves the rest to the leader.

## Checks

The simulation starts a read at each step, and checks that its index covers every commit that was acknowledged before. None of 20,000 seeds failed, with 13 million reads. The planted bug `suspects-confirm` is caught within 500 seeds. `reads.rs` there has the stories: round trips for
two to nine members, slow and dead members, a member that reaches only the leader, one without a database, a deposed leader, a stale membership and a fork.
