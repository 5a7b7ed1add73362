# Consensus: what we take from raft-rs, and how rounds are paced

The protocol is in `crates/consensus/README.md`. This is how it came to be that way.

## raft-rs without its timers or its head counts

The first plan said that a restarted member neither votes nor acknowledges. raft-rs has no such state.
All three options were weighed on paper only.

- *Drop a suspect's messages.* It could then never catch up, since acknowledgements drive replication.
- *Make it a learner, with a silent phantom voter in its place.* That juggles configurations on every
  restart, and still cannot express "everyone".
- *Let raft-rs do terms, votes and log matching, and count heads ourselves.* Chosen. It is shown
  votes only once they make a quorum, and its commit index is overruled before anything sees it.

With the counting ours, so are the timers, read indexes and membership entries. That also avoids
its known traps: random timeouts that a seed cannot replay, repeated read contexts, and the panic at a
heartbeat for a log that has gone back. The price is that we write to several of its public fields, so
an upgrade must be checked with the simulation.

## A suspect is cleared by an entry, not by a read index

The first plan's words, "an index confirmed by a majority without it", suggest a read index. That is
unsafe: a vote from the earlier life can wait in a tally, and nothing stops the confirming members
from completing that election. We saw this on paper, and the model then produced it (five members,
one restart, two leaders in a term). An entry written after the restart leaves a mark that refuses
the old candidate. It needed no new message: it is the member's first, empty proposal.

The same rule makes corruption simple. A log cut at a bad frame is only an old copy of itself.

## Rounds

A round costs every member a few wake-ups and a flush, whatever it carries. The log alone
(`crates/peer/examples/load.rs`), five members in one process on one disk, 30,000 commands of 400
bytes a second. Three alternating runs of 3 s, on a 32-core machine that other work held at a load
average of 70 to 120, so the tails say little. CPU is the core's and the flushing threads, all members.

| Gap between busy rounds | Flushes/s a member | CPU, % of a core | p50, ms | p99, ms |
|---|---|---|---|---|
| none | 507 / 872 / 1,316 | 70 / 87 / 130 | 5.3 / 2.8 / 1.6 | 31 / 25 / 10 |
| **1 ms** | 490 / 525 / 520 | 69 / 71 / 83 | 4.8 / 4.1 / 4.0 | 25 / 21 / 35 |
| 2 ms | 334 / 304 / 323 | 45 / 51 / 56 | 6.8 / 7.2 / 6.8 | 20 / 47 / 19 |
| 1 ms, with TLS | 600 / 536 / 553 | 77 / 75 / 70 | 3.6 / 4.0 / 3.9 | 12 / 35 / 13 |

Without a gap, the faster the disk the more CPU goes on rounds. 1 ms caps that for about 2 ms of
latency; the timer's granularity makes it nearer 2 ms in practice. A round of fewer than 12 commands is
followed by no gap, so a quiet group and a single hot row do not pay. The cost of TLS is lost in the noise.

That choice was wrong. With a whole group on top, the latency cost more sales than the CPU did, and
the gap was removed: see [speed.md](speed.md).

Single runs on the same busy machine:

| Case | Result |
|---|---|
| Idle | 1.2% of a core for five members together, 2.3% for nine |
| 200 commands/s | p50 1.0 ms |
| 60,000/s, nine members | p50 3.6 ms, p99 11 ms, 2.2 cores in all |
| Leader shut down at 30,000/s | slowest command through the others 40 ms |
| A member 58 MB behind, at 30,000/s | cleared 161 ms after its start; the others' p99 9 ms |
| One command of 256 MB, TLS | no election; others wait up to 2.8 s (five members), 4.8 and 5.9 s (nine, one disk) |

Rounds were not measured over a real network. The simulation's calm weather has round trips of up
to 1.5 ms.

## Failover

The longest pause over 60 simulated runs each (3, 5 and 9 members): 28 ms when the leader's
connections close, 527 ms when it freezes, 780 ms when it can send but not hear. In one run of
`interlock verify` (five members, debug build, 1,000 transactions/s), the pause that clients saw was
98 to 192 ms for a killed leader and 513 to 591 ms for one frozen or cut off.

## Large commands

Cutting one into many entries would keep the log moving, but the half-assembled command would then be
part of every checkpoint and state transfer, and applying it pauses all writes anyway. Rejected on
paper. It is one entry, which the core never copies and which has a connection apart from heartbeats.
