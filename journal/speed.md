# Speed: where a sale's time goes, and what we did about it

Two 32-core virtual machines were used. **EPYC** ran nothing else, but is slow, and runs of one setting
differ by about 10%. **Xeon** is faster, and was shared with other work except where this says quiet.
Unless a table says otherwise, a figure is one run of the yardstick's `sale` on five fresh members, 5 or 6 s long.

## The profile

CPU for each sale, in µs, over all five members and the driver. Xeon, busy, so the caches were cold.

| | Before | After |
|---|--:|--:|
| Clients' backends, and PostgreSQL's own processes | 315 | 305 |
| Gateway | 170 | 147 |
| Appliers | 168 | 118 |
| Driver | 104 | 83 |
| Consensus, log and certifier | 87 | 63 |

No function stands out. A sale is eleven round trips through the kernel, four statements, and fifteen rows
applied. The largest single line is the gateway waking the driver's threads: 35 to 58 µs.

The first surprise was that CPU was not the limit. With 160 clients a third of the machine was idle,
and a commit took 5.5 ms though a flush took 0.6.

## What paid

**No gap between rounds.** The leader waited 1 ms between busy rounds, which had saved up to half a core
when [the log was measured alone](consensus.md). But the timer makes that nearly 2 ms, and a commit
waits for two rounds. Five pairs of runs at 160 clients, under various other settings, EPYC:

| Gap | Commits/s | Commit, ms |
|---|---|---|
| 1 ms | 16,767 / 16,732 / 16,286 / 16,551 / 7,035 | 5.7 / 5.2 / 5.0 / 5.4 / 18.1 |
| **None** | 18,843 / 19,420 / 17,283 / 18,834 / 8,020 | 4.5 / 4.5 / 3.5 / 4.5 / 16.1 |

With 640 clients it was 21,832 against 22,800. A part tuned alone was tuned for the wrong thing.

**Huge pages that nobody has to reserve.** The prototype found that they gained next to nothing, and
our first trial, with reserved pages, could not tell: +2% in one pair and +19% in the other. A small C
program settled it: a dependent random read from shared memory took 300 ns on small pages and 152 on
huge ones. `dev up` cannot reserve pages, and most machines have transparent huge pages off for shared
memory. `MADV_COLLAPSE` works regardless, but failed with `EINVAL` at first, because PostgreSQL's
mapping is not aligned. The extension now leaves a gap in the address space that the mapping falls into.

**Pruning only when a page is short of room.** A table filled to its fill factor is pruned on every
visit, so each update paid for a pass over its whole page, on every member: 25 of the appliers' 168 µs.
The profile shows it gone. In throughput it is within the noise: six pairs gave +4, +22, +4, −7, +1 and −1%.

**More loops.** Three a member gave 16,900, four 17,300, five 17,200 and six 17,500 while commits were
slow. Once they were not, four gave 19,300 and 20,000 with batches overlapping from 48 commits, and
21,000 and 21,900 from 8. Five, overlapping from 16, gave 21,200 to 21,800, and that is what we took. Unpinned, four gave 15,200.

Together, against [v0.1.0](baseline.md), taking turns on EPYC, 8 s runs:

| | Clients | v0.1.0 | After |
|---|--:|--:|--:|
| 5 members | 160 | 15,973 / 15,915 / 16,830 | 22,312 / 22,868 / 22,282 |
| 5 members | 480 | 18,520 / 18,487 / 21,326 | 26,011 / 26,691 / 25,629 |
| 9 members | 432 | 15,938 / 17,443 / 17,694 | 20,840 / 21,391 / 20,171 |

Only that total and the gap were measured three times or more against the commit before. Link-time
optimization and not zeroing WAL segments went in with the rest, and have no figure of their own.

## What did not

| Tried | Result |
|---|---|
| Real-time priority for consensus and the appliers | Commits fell from 8.5 to 4.4 ms and execution rose from 4.5 to 7.5. 31,200 against 32,200 (quiet Xeon). |
| `SCHED_BATCH`, worth 15% to plain PostgreSQL | +9, +1, −6, +3, +2 and 0%. Left out. |
| One core for a member's appliers, one for its other threads | Throughput more than halved. We suspect that the backends inherited that core, but did not check. |
| mimalloc with link-time optimization | Between −8 and +6% over eight pairs. mimalloc was left out. |
| 16 statements running at once in a loop instead of 4 | No difference. |

Rejected on paper: a blocking read in the backend would save two system calls a statement, but a
blocked reader of a Unix socket is also woken when its peer reads. Not tried: answering `COMMIT`
without a trip to the backend, which we put at 6%.

## The tail

At 30,000 a second on the quiet Xeon, p99 was about 20 ms in most seconds, and over 100 in a few. The
peak there is 34,600, so a stall of 100 ms takes most of a second to work off. Sampling once a second
showed what the bad seconds had in common: **members write the same data, so they do their
housekeeping in step.**

| Cause | Seen as | Change |
|---|---|---|
| All five began a checkpoint together, and logged whole pages | 740 MB/s written instead of 200; p99 220 ms | LZ4, and a different distance for each member. It did not show again. |
| All five vacuumed together | p99 150 ms | A different period for each, and a lower cost limit. In the next run, p99 was 31 ms or less while they vacuumed. |
| Unknown | A second with 7% fewer commits and p99 of 80 to 140 ms, while time spent inside the members stayed normal | None. The driver not being scheduled would fit. |

The one clean two-minute run came between those two changes: all 30,000 a second committed, but p99
was 266 ms over the whole, and above 50 ms in 30 of the 120 seconds. The run after both had two seconds
above 45 ms in its first 67. Then other work started on the machine, and it fell behind for good.

## The second round

The profile above looked flat because it was read by function. Read by caller, a fifth of a backend's time was
[building executors](kept-executors.md). Two more gains came from asking why the same code ran so much slower under load:
[address misses](memory-and-the-tail.md), and [too many backends](few-under-way.md). The unknown slow seconds are in the first of those.

**How to measure on a machine that drifts.** Two runs of one build gave 34,700 and 39,900 a second, and over ten minutes the
machine moved between 26,000 and 42,000. So settings were switched inside one run, every 240 ms in random order, and each was compared with the
median of its own round. Twenty rounds give about ±1.5%. The switches were never committed. With that method,
none of these was worth keeping, on Xeon:

| Tried | Clients | Against no change |
|---|--:|--:|
| A follower forwards as soon as it has 3 commands, not with its next acknowledgement | 200 | +3% |
| That, and rounds that overlap | 200, 160 | +2%, −2% |
| Splitting each batch between two appliers | 200 | +3% |
| Never overlapping batches | 200, 480 | +2%, +3% |
| A 2 ms gap between rounds | 480 | +2% |
| Clients' backends putting off pruning, as appliers do | 200, 480 | +1%, +2% |
| A 100 µs scheduler slice for consensus, log and replicator | 200 | +1% |
| A lowest-priority spinner on every core, so that none halts | 480 | +3% |

Each difference has an error of about 2%, and opposite changes gained alike, so we take them all for noise.

**Wrong guess: a fifth of the machine is idle, so there is a fifth to gain.** Neither spinning nor real-time priority
turned that into sales; with priority, idle time fell from 19% to 14% and sales fell by a seventh. The 32 cores
behave like threads of fewer, and only doing less work has ever helped.

**What is left**, in µs a sale before the last of the three gains: backends 220, gateway 140 (two thirds in the kernel), appliers 110,
driver 85, consensus 50. 60,000 a second would need 530 in all with no core ever idle. Rejected on paper: shared memory in place of the backends' sockets (about 4%,
by intercepting PostgreSQL's `recv`), `COMMIT` without a trip to the backend (4%), and inserting a batch's rows together (1%).
With 160 clients the limit is the commit's 3 to 4 ms: about two rounds of 1 ms, and a batch.
