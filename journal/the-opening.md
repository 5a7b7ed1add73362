# The opening for an hour

## The question

Can four members hold [the opening](../tools/bench/README.md#the-opening) at 30,000 sales a second for an hour in the default mode, with p99 within 50 ms, on data beyond memory, while the fifth is down and then returns?
If not, what rate do they hold, and what limits it? And what do the death of the leader, and three zones of which one is cut off, cost at that rate?

One machine cannot answer that: five members there share one disk, one cache and 32 cores with the driver. The smallest set that can is [the earlier one](the-hour.md#the-machines): five machines of 8 cores, and five drivers of 4.
Their network then carried only 25,000 sales a second to a server that does no work. So its ceiling and the disks' are measured first.

## The answer

**No. They held 7,000 a second, which is 23% of the goal. p99 was 819 ms for the worst driver, and no ten seconds were within 50 ms.** The fifth was down twice, and returned in 169 and 125 s. The data was right, but 13,643 buyers were turned away.

These machines could not have met the goal with any server. One that does no work peaked at 23,900 a second, and had a p99 of 97 to 139 ms at 10,000.
Their 24 GB of disk would also be full after an hour at about 11,000.

## The machines

Five members with 8 virtual AMD EPYC cores, and five drivers with 4, for about 130 core-hours. The hour ran `dc3be301`, and the short runs `eead7020`, on PostgreSQL 15.18 with TLS. Both were release builds without link-time optimization.
Neither has the donor that steps aside. Traffic goes through tunnels that use the machines' cores, and a round trip took 2 to 4 ms at rest and 5 under load. Processors differ by up to a factor of two.

- **The hosts were busy,** and took up to 60% of a machine's time. We exchanged four members' machines for that before the hour. The one that was to be down was the noisiest that was left, which flatters the other four.
- **Idle cores polled for 3 ms** before they halted. Without that, the hosts took 0.9 to 3.8 cores of each member, and with it mostly 0.5.
- **Each member had six of its cores,** which left two to the tunnels. The kernel had CUBIC, no I/O scheduler, a read-ahead of 128 kB and `vm.dirty_ratio = 60`.
- **Memory** was cut to 3 GB. The data grew from 6.3 to 14.4 GB, so it was 2 to 4.5 times memory. It began as 4 GB of history and 27 million empty seats.
- **Settings** were those of a large machine, to scale: 1.5 GB of buffers, and checkpoints 300 to 380 s apart. The 4 GB of WAL forced one about every 230 s. The log kept 2.2 GB. No witness was kept, so each start counted as a reboot.

| Direct I/O of 8 kB, on nine disks | A second |
|---|--:|
| Random reads, one at a time | 13,000 to 29,000 |
| Random reads, 32 at once | 49,000 to 138,000 |
| Random writes, 32 at once | 41,000 to 107,000 |
| A write and its flush | 4,400 to 15,400 |

## The hour

    interlock bench opening --urls URLS --tls-root authority.crt --resume --driver N/5 --start-at TIME --threads 2 --megabytes 4000 \
        --seats 27000000 --rate 1400 --clients 500 --seconds 3600 --down-seconds 600 --stop-command true --start-command true

A timer killed the member and its PostgreSQL, and started it again. Its second absence was longer than the log, so it was down for 38 minutes in all.
Just before, four members had held 8,000 a second for twenty seconds, and worked off a queue at 9,800. **We chose 7,000 to leave room for the hosts,** so it may not be the highest that they could hold.

| For the worst driver | Seconds | Sales a second, of all drivers | p50 of the median second, ms | p99 of the median ten seconds, ms | Of the worst |
|---|--:|--:|--:|--:|--:|
| All five | 120 | 6,994 | 98 | 309 | 2,064 |
| One down | 600 | 6,999 | 95 | 181 | 1,303 |
| Its return from the log | 170 | 7,000 | 79 | 160 | 257 |
| All five | 410 | 6,998 | 88 | 168 | 1,401 |
| One down again | 1,700 | 6,993 | 113 | 340 | 3,981 |
| Its return by a copy | 130 | 7,002 | 144 | 328 | 1,057 |
| All five | 470 | 7,002 | 102 | 387 | 1,196 |

- **The return from the log** took 169 s after ten minutes away, against a goal of ten minutes. PostgreSQL was up after 25 s, and the member then applied 33,000 to 42,000 sales a second, which is five times the group's rate. At 30,000 it would need 60,000.
- **The return by a copy** took 125 s. The donor served on, and sent 12.3 GB and 1.6 GB of WAL in 72 s.
- **Windows.** The best had a p99 of 118 ms, the median 276 and the worst 3,981. Twenty-six of the 360 were over a second. The longest pause was 481 ms.
- **The audit of the data passed** for 25,186,257 sales, with equal tables on all five. The members had their memory back for it.
- **The run failed on service.** 13,643 buyers were refused with `53000`, or one in 1,850, and 100 commits went unanswered. Members stepped aside as `lagging` 39 times, and clients moved 25,897 times. We did not trace the refusals, which [now say their cause](bugs/refusal-keeps-a-client-on-a-lagging-member.md).

## Where the time goes

For the 28 minutes of the second absence. Requests are single sales, so the spread is given for each member's requests. Percentiles are interpolated in the members' histograms.

| | |
|---|---|
| **The rate, beside the limit** | **7,000 held and 9,800 at the peak, against about 14,600,** or 48% and 67%. The limit is the processors: 3.5 busy cores carried 7,000, and the hosts left 7.3. The disks allow about 18,000, at 2.5 operations a sale and 45,000 a second. The network allows 23,900. |
| **A sale, beside its limit** | A mean of about 90 ms, by the sum below. It takes about ten round trips, six to its client and four within the group, which at their median of 3.5 ms is 35 ms. |
| **A mean sale spends** | 33 ms in two waits for the group before its statements, 29 ms on the way to and from its client, 24 ms in its commit, 3 ms in a queue for a backend, and 0.7 ms computing in the gateway and the lane. |
| **A member's cores spend** | 35% computing, 8% sending in the tunnels, 4% waiting for the disk, and 44% idle, waiting for the network. The hosts took 9%. |
| **Its 2.8 computing cores** | Appliers 0.7, the gateway 0.6, lanes and backends 0.6, consensus and the replicator 0.35, the kernel's threads 0.2, the background writer 0.2. |

| Member | Sales a second | Wait before a statement: median, 90%, 99%, ms | Commit: median, 90%, 99%, ms | A read, ms | Stepped aside in the hour |
|---|--:|--:|--:|--:|--:|
| 5, which led for two thirds of it | 2,270 | 10, 25, 47 | 17, 39, 85 | 0.16 | 1 |
| 2 | 1,670 | 12, 29, 96 | 19, 43, 98 | 0.52 | 10 |
| 3 | 1,660 | 16, 36, 98 | 23, 47, 111 | 0.46 | 8 |
| 1, the last | 1,390 | 16, 36, 94 | 25, 48, 97 | 0.92 | 18 |

**Why the last were last: slower machines.** All apply the same commits. Member 1's reads took over 2 ms in 5% of the hour, and 241 ms in its worst five seconds. It was once 34 s behind, and stopped serving since its PostgreSQL did not answer.
Members 2 and 3 lost over 1.5 cores to their hosts for 9% and 7% of the hour, and member 5 never did. The leader changed four times, though we never killed it.

**So they mostly wait, and for the network.** A sale in the default mode asks the group twice before it commits, and those waits are its largest part. Fewer questions would help here, and cheaper code hardly.

| On each member | A second | For each sale | At 30,000, by proportion |
|---|--:|--:|--:|
| Reads | 9,000, and 89 MB | 1.3 | 39,000, and 380 MB/s |
| Writes | 8,400, and 85 MB | 1.2, and 12 kB | 36,000, and 360 MB/s |
| WAL, within those | 12.5 MB | 1.8 kB | 54 MB/s |

**We had expected almost no reads.** But here the season's seats alone were larger than the buffers, where at 800 GB they would be an eighth of them. So the last column is probably high.

## The short runs

One run each, in the default mode. The opening had 4.3 GB of data in 3 GB of memory, unless it says otherwise.

| Run | Goal | Measured |
|---|---|---|
| The opening with all memory, four serving | | It held 6,000 with a p99 of 110 to 150 ms, and 9,000 with 170 to 200, in the median second. Other machines peaked at 11,000. Not audited. |
| Cold against memory | 0.9 | **Not measured on equal terms.** The peaks of 9,800 and 11,000 are of different machines and builds. |
| The leader killed, at 7,000 | A pause under 300 ms, and one slow second | **Pauses of 237 and 157 ms.** The first kill had one slow second. The second, while a member was just back, had at least four, with a p99 of 1.1 s. The data was right. |
| Three zones, with 2 ms more between them, at 7,000 | | p50 rose from 70–100 ms to 90–120, and p99 from 115–170 to 170–230. |
| The zone of the leader and one more is cut off for 30 s | | A pause of 560 ms, and three members then held the rate. **48 buyers gave up after 15 s,** probably from trying the two silent members in turn. The data was right. |
| The long haul, with 6 GB in 2 GB and one down | 5,000, p99 150 ms | **4,100 a second, and a queue.** Each sale took 7.1 operations of the disk. The data was right. A second run at 3,000 fell behind too. It was spoiled: a host took 60% of one member, and memory was not cut as meant. |

[The settings, each by itself](settings-for-large-machines.md#on-separate-machines), were compared in the run in which the leader was killed.

## Seen on the way

- Before idle cores polled and two machines were exchanged, the same group peaked at 5,000 to 8,000. A thousand clients were also too few for sales of 130 ms.
- The first ten seconds of every run had a p99 of 0.5 to 3 s, while new connections prepared their statements and caches filled.
- A load died when one member's disk stalled and left a commit in doubt. The loader now finds out.
- `utilization_without_one` had a median of 0.8 on the leader while one was down, and nothing tested whether that was right.

**Not run:** the donor that steps aside, a power cut, and anything near 800 GB or 30,000 a second.
