# The main job for an hour

## The question

Can five members sell 30,000 seats a second for an hour, with p99 within 50 ms in every ten seconds, while the data is four times memory, old bookings are deleted and one member is down?
Does that member then return under the load? If not, what rate do they hold, and what limits it?

One machine cannot answer that. On 32 cores, four members [sold about 30,000 at their peak](lane-on-five-members.md) with the data in memory, and the driver had no cores to spare.
Cold data adds a few reads and writes of the disk to each sale on every member, and five members on one machine share one disk.

The smallest set that answers it is five machines of 8 cores for the members, and small ones for the drivers. One driver is unlikely to do: traffic between these machines goes through tunnels,
and [one machine's was nearly full](separate-machines.md#where-the-time-goes) at 12,000 sales a second.

## The answer

**No. They held 4,000 a second, which is 13% of the goal, with a p99 of 348 ms. None of the 360 windows was within 50 ms.** The member was back 79 s after its start, and the data was right.

These machines could not have met the goal with any server. One that does no work peaked at about 25,000, and 30,000 cold sales need about three times the operations that their disks give.

## The machines

Two sets, each of five members with 8 virtual AMD EPYC cores and 32 GB, and five drivers with 4 cores. Set A ran the hour, and set B the shorter runs meanwhile. Together they took 155 core-hours.
The server is a release build of `032ad85a` on PostgreSQL 15.18, and the driver has the changes of `641e87ec`. Sales are optimistic, take six round trips, and use TLS.

- **Cold** means 7.7 GB of data, and 2 GiB for the whole machine, of which the kernel kept 250 MB free. The rest was set aside as huge pages that nothing used. The data grew to 9.1 GB in the hour, so it was 3.6 to 4.2 times memory.
- **Settings** beyond those of `init`: `machine.memory = "2GB"`, `huge_pages = off`, and the `max_wal_size` of 4 GB that a large machine gets. `log_retention` was 512 MB on A from its last two steps on, to force a transfer, and 1 GB on B.
- **The kernel** had CUBIC and a read-ahead of 128 kB. During A's steps we took off the I/O scheduler, and then raised `vm.dirty_ratio` to 60. Neither was measured by itself.
- **The hosts were busy.** They took up to half of a machine's time. We exchanged one member and one driver of A for that, before any sale, and none of B.

| Direct I/O of 8 kB, on eleven disks | A second |
|---|--:|
| Random reads, one at a time | 10,500 to 14,400 |
| Random reads, 32 at once | 60,000 to 76,000, and 36,000 on the one exchanged |
| Random writes, 32 at once | 47,000 to 63,000, and 31,000 on that one |
| A write and its flush | 4,700 to 5,900, and 2,500 on that one |

Four servers that do no work, with the yardstick's 1,200 clients for 6 s. Ranges are over the drivers.

| | A, before the exchange, with BBR | B |
|---|--:|--:|
| Peak | 26,300 | 25,000 |
| 30,000 offered | falls behind | falls behind |
| p99 at 20,000, ms | 303 to 2,015 | 93 to 999 |
| p99 at 4,000, ms | not run | 43 to 83 |

## What the benchmark lacked

| Need | Chosen | Rejected |
|---|---|---|
| Several drivers | Each owns some of the seats and ids, so it can audit alone. A seat is wanted about as often as before, through all members. | Shared seats. One driver would delete another's payments, and their ledgers would have to be merged. |
| Steps in the rate, when a load takes six minutes | `--resume` | Steps inside one run, where one step's queue spoils the next. |
| Old bookings that lie as sales leave them | In the order of their ids, with their seats scattered. This was changed before any run. | The first loader's order, by seat. Each deleted booking then costs three random pages of the tables in place of one, until the loaded ones are gone. |

## Finding the rate

Set A, cold, 30 s each, in this order. Four members served, and the fifth only applied. In all short runs, the figures leave out the first ten seconds, and p50 and p99 are those of the median second of any driver, which flatters.

| Offered | Clients | Sold | p50, ms | p99, ms |
|--:|--:|--:|--:|--:|
| 10,000 | 1,200 | 5,777 | a queue | |
| 16,000 | 1,200 | 6,488 | a queue | |
| 4,000 | 400 | 4,000 | 48 | 202 |
| 6,000 | 400 | 4,932 | a queue | |
| 2,000 | 400 | 1,998 | 29 | 95 |
| 3,000 | 400 | 2,996 | 36 | 119 |

No rate was within 50 ms, so the hour took the highest that had not queued. **We had expected over 10,000,** from the 2.2 reads a sale that were once measured on one machine.

## The hour

    interlock bench long-haul --urls URLS --tls-root authority.crt --resume --driver N/5 --start-at TIME --threads 2 \
        --rate 800 --clients 160 --seconds 3600 --down-seconds 3000 --stop-command true --start-command true

A timer on the member's machine killed it and its PostgreSQL, and started it again. It was down for 50 minutes, so that its return fell within the hour. We had made it the leader, but it had handed that over before it was killed.

![The rate and p99 during the hour](../docs/long-haul.svg)

| For the worst driver | Seconds | Sales a second, of all drivers | p50, ms | p99, ms | Slowest, s |
|---|--:|--:|--:|--:|--:|
| All five | 120 | 3,999 | 48 | 232 | 1.4 |
| One down | 3,000 | 4,000 | 60 | 352 | 16.4 |
| Its return | 78 | 4,001 | 58 | 381 | 2.7 |
| All five again | 402 | 4,000 | 63 | 352 | 13.3 |

- **Windows.** The best had a p99 of 128 ms, the median 289 and the worst 2,146. Thirteen were over a second.
- **The audit of the data passed** for 14,399,420 sales, with equal tables on all five. Deletions kept up. The members had their memory back for the comparison.
- **The run failed on service too. Seven buyers gave up after 15 s, and 573 commits went unanswered.** A client waits 5 s for an answer. The four survivors stepped aside as `lagging` 67 times, the leader changed ten times, and clients moved 13,035 times. We did not trace those buyers.
- **The return.** The donor stepped aside, and sent 7.9 GB and 740 MB of WAL in 30 s. It was online again after 44 s, and later lagged for another 20. The recipient needed 42 s after the copy.
- **The warning did not foresee this.** In the one reading that we looked at, `interlock_utilization_without_one` was 0.69. It does not count the disk.

### What limits it

Means of the four survivors while the fifth was down, with deletions and vacuum.

| On each member | A second | For each sale | At 30,000, by proportion |
|---|--:|--:|--:|
| Reads | 15,000, and 154 MB | 3.8 | 113,000, and 1.2 GB/s |
| Writes | 11,500, and 139 MB | 2.9, and **35 kB** against a goal of 14 | 86,000, and 1.0 GB/s |
| WAL, within those | 35 MB | 8.6 kB | 260 MB/s |
| Busy cores, of 8 | 3.9 | | |

PostgreSQL's backends and appliers took 1.9 cores, the member 0.8, the tunnels 0.8, and the kernel's threads 0.4. The host took 0.3 more.

**The rate is limited by the disk's operations.** Every member reads and writes every sale's cold pages, so more members do not help. At the peak of 6,500, each did 40,000 to 45,000 operations a second,
even the one without clients, and a read took 0.8 to 2.5 ms in place of 0.08. At 6.6 operations a sale, a disk of 60,000 allows 9,000 sales. The peak is 72% of that.

**The latency is not explained so well.** At 4,000 a second, p99 was about 45 ms with no work, 75 ms on small data, 94 to 175 ms on this data in memory, and 146 to 202 ms cold.
A batch of commits waits for its slowest read, and a deletion has hundreds. That is our suspect, and nothing was profiled.

## In memory

Set B, the same data and deletions with all 32 GB, 25 or 30 s each, in this order. Four members served. They still read up to 1,300 times a second. "Stolen" is the most that a host took from a member.

| | Offered | Sold | p50, ms | p99, ms | Stolen, % |
|---|--:|--:|--:|--:|--:|
| Just after a restart, 800 clients | 4,000 | 4,034 | 54 | 175 | 18 |
| | 10,000 | 9,751 | 1,679 | 1,753 | 11 |
| 1,200 clients | 16,000 | 13,403 | a queue | | 9 |
| 1,600 clients | 30,000 | 15,014 | a queue | | 12 |
| 800 clients | 4,000 | 3,999 | 37 | 94 | 18 |
| 1,200 clients from here on | 30,000 | 15,168 | a queue | | 7 |
| With a consumer of the change feed | 10,000 | 9,999 | 43 | 113 | 3 |
| | 30,000 | 14,635 | a queue | | 5 |
| Without it again | 30,000 | 13,865 | a queue | | 13 |
| | 10,000 | 9,981 | 57 | 144 | 19 |
| A round trip of 4 ms between members, in place of about 2 | 10,000 | 9,985 | 60 | 156 | 24 |
| | 30,000 | 15,292 | a queue | | 11 |

- **Cold against memory,** the peak is 6,600 against 15,000 on this set, or 0.44. The goal of 0.8 was for the rate within 50 ms, which neither has.
- **The feed and the 2 ms** cost less than the noise. A `pgoutput` consumer was 54 ms behind at 10,000 a second, and 302 at most, counted from the start of a probe's `INSERT`. At the peak the probe's member lagged and refused it, so there is no figure.
- **Two minutes away,** at 8,000 a second, a killed member returned from the log 67 s after its start. The load had ended 13 s before that, so under load it takes longer. The goal was 30 s at 30,000.
  PostgreSQL was up after 22 s. The run's p99 was 157 to 194 ms by driver, and the audit of the data passed.
- **The yardstick** on 500,000 seats with no deletions peaked at 15,100 too, with 800 clients. Its p99 by driver was 70 to 137 ms at 4,000 a second, and 78 to 91 at 10,000. So in memory, neither size nor deletions set the peak here.

## In turns with `de37ec2` and quorum PostgreSQL

Set B, cold, 25 s at 4,000 a second and then 25 s at 12,000. Groups had 800 clients on four members. PostgreSQL had 250 on its primary, at REPEATABLE READ, with 512 MB of buffers and `ANY 2` of four standbys. These runs were not audited.

| Sold a second | Round 1 | Round 2 | Round 3 |
|---|---|---|---|
| `de37ec2`, 4,000 offered | held, p99 743 ms | no start | no start |
| 12,000 offered | about 4,700, with one driver refused | no start | 3,904 |
| Quorum PostgreSQL, 4,000 offered | 1,331, its standbys still starting | 3,285 | 2,571 |
| 12,000 offered | 2,608 | 3,494 | 2,393 |
| `032ad85a`, 4,000 offered | no start | held, p99 146 ms | no start |
| 12,000 offered | no start | no start | 6,646 |

**This comparison mostly failed, and ranks nothing.** A disk held only one system's data, so each was unpacked for its turn, by a fixed timetable. One machine lost half of its time to its host, and was late.
A group whose disks are all copies waits for every member, and a driver does not start on a member that is recovering or lagging. PostgreSQL's drivers began up to 5 s late, so the timetable cut the last seconds off its peaks in rounds 1 and 3.
All its traffic also goes through one machine's tunnel. Next time, begin each turn when all are ready.

## Seen on the way

- The member through which the data was loaded ended with 11.9 GB where the others had 7.7, since it writes each row twice. We wiped it, and it fetched the data again.
- `interlock_latency_seconds{stage="execute"}` counted 22 transactions a second on a member that committed 1,160. It seems to leave out those in lanes.

**Not run:** the default mode, a return from the log on cold data, and anything near 800 GB.
