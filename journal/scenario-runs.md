# Scenarios: what was measured, and what was missed

Each section says where it ran. Figures are from single runs unless it says otherwise, and every audit passed.
[tools.md](../docs/tools.md) describes the scenarios.

## Long work beside sales

    pgbench -i -s 50 URL
    interlock bench long-work --rows 6000000 --dir D      # or --urls URL, for PostgreSQL

The rule is that long work should delay only what it would delay on PostgreSQL.

### With jobs paced

Since `ce8df0d`, [jobs yield to other commits](pacing-jobs.md). All figures are from single runs on a 32-core EPYC, with five members and
the driver on one disk, the log included, at half of the peak that the driver had just measured. The release build had 16 codegen units.

At `c5ebe2e`, with the default 20 million rows and 8,000 sales a second, no sale failed, was shed or went unanswered. The p99 had been 8 to 16 seconds at `cd0657a`, at 10,000 a second on another machine.

| Step | Seconds | p99, ms | Longest pause, ms |
|---|--:|--:|--:|
| Sales alone | | 14 | 6 |
| `COPY` of 20 million rows, with its commit | 248 | 33 | 67 |
| `CREATE TABLE AS`, 5 million rows | 31 | **110** | 40 |
| `DELETE` of a million | 13 | 21 | 16 |
| `DROP TABLE` | 0.04 | 15 | 6 |
| `CREATE INDEX` | 11 | 25 | 21 |
| A rewrite from `int` to `bigint` | 36 | **65** | 88 |
| `CLUSTER` | 30 | 25 | 85 |
| `REINDEX CONCURRENTLY` | 1.9 | **58** | 40 |
| The worst of the ten other steps | 25 | 32 | 31 |

**Three steps of 18 miss 50 ms.** Of 477 seconds, 21 were over it, and the worst was 134 ms. The slow seconds of `CREATE TABLE AS` are its first four, when the origin runs the
client's own statement, which is not paced, and nor is a concurrent build. Those of the rewrite came while the disk took 500 to 700 MB a second. We have not confirmed these causes.
The price of yielding is time: the large `COPY` takes about three times as long as its rate with no sales would give. An earlier run at this size was cut off after 420 s and gave no report.
Quorum PostgreSQL was not run at this size, and a separate `log_dir` was not measured.

With a disk of 250 MB a second for each of three members, 2,000 sales a second and a load of 8 million rows, the worst second's p99 was 137 ms. It had been 4.8 s.

A smaller comparison used the work in progress for `ce8df0d`, with a switch and one codegen unit. `CREATE INDEX` and `CLUSTER` failed in it, through a defect that has been mended.

| p99 in ms (and the step's seconds), 6 million rows | Not paced, 7,100 a second | Paced, 9,300 a second | Quorum PostgreSQL, 7,400 a second |
|---|--:|--:|--:|
| Sales alone | 25 | 13 | 9 |
| `COPY`, with its commit | 41 (38) | 22 (37) | 9 (14) |
| `CREATE TABLE AS` | 44 (3.2) | 19 (5.0) | 11 (2.5) |
| `DROP TABLE` | 24 | 26 | 7 |
| A rewrite | 19 (4.1) | 16 (5.4) | 10 (2.3) |
| The worst of the other steps | 26 | 23 | 15 |
| The worst single second | 114 | 102 | 30 |

The host was busier during the first run, so the difference overstates the gain. That run already had the smoother write-back. We did not find the cause of the slow second, late in the `COPY`.
With no sales, a `COPY` takes 2.7 to 2.9 times as long as on quorum PostgreSQL, `pgbench -i` 2.1 times and a `DELETE` of a million rows 6.4 to 6.9 times.
**That misses the targets** of twice and four times; [the journal](pacing-jobs.md#with-no-sales) says where the time goes.

### Before that

These runs were on a quiet 32-core EPYC at `0fe74d4`,
with five members as `dev up` starts them and the driver on the same cores and disk. The other side is the
[yardstick](../scripts/README.md)'s quorum PostgreSQL, a primary and four standbys, with `wal_keep_size` raised to 4 GB. Its settings are tuned for
sales, not for maintenance: it has the stock `maintenance_work_mem`, and `enable_seqscan` is off. The two took turns three times, with fresh data.

200 clients offered half of the peak that this driver had just measured: 8,800, 9,500 and 10,500 sales a second to Interlock, and
8,700, 8,800 and 8,300 to PostgreSQL. That is only about a third of what Interlock reaches with the yardstick and 480 clients.

A duration is the median of the three runs. A pause is the longest time in which no sale committed, in the worst run. A step's figures
include the one to two seconds after it, which dilutes the p99 of a short step.

| Step | Interlock: seconds | Pause, ms | p99 of each run, ms | PostgreSQL: seconds | Pause, ms | Worst p99, ms |
|---|--:|--:|--:|--:|--:|--:|
| Sales alone | | 6 | 12 / 13 / 12 | | 7 | 9 |
| *On tables that the sales do not touch* | | | | | | |
| `COPY` of 6 million rows, without its commit | 11.8 | 11 | 13 / 15 / 14 | 10.9 | 10 | 9 |
| That commit, and `CREATE TABLE AS`, 1.5 million rows | **25.0** | 85 | 27 / 42 / 36 | 1.6 | 9 | 8 |
| `DELETE` of 300,000 rows | 1.9 | 8 | 14 / 15 / 18 | 0.23 | 5 | 9 |
| `DROP TABLE` of the loaded table | 0.02 | 136 | **264 / 147 / 159** | 0.12 | 7 | 10 |
| `CREATE INDEX`, on the 1.5 million rows like the next five | 1.9 | 20 | 22 / 34 / 27 | 0.95 | 15 | 10 |
| A rewrite from `int` to `bigint` | 5.7 | 32 | 37 / 41 / 42 | 2.1 | 16 | 9 |
| `SET NOT NULL` | 0.40 | 5 | 11 / 12 / 12 | 0.12 | 4 | 7 |
| `CLUSTER` | 6.2 | 29 | 23 / 27 / 40 | 3.1 | 22 | 11 |
| `ATTACH PARTITION` | 0.37 | 5 | 12 / 14 / 11 | 0.14 | 7 | 9 |
| `REFRESH MATERIALIZED VIEW` | 0.90 | 6 | 14 / 15 / 15 | 1.1 | 6 | 9 |
| *On the tables being sold from* | | | | | | |
| `CREATE UNIQUE INDEX CONCURRENTLY`, then `USING INDEX` | 2.9 | 28 | 19 / 22 / 21 | 0.29 | 18 | 36 |
| `REINDEX CONCURRENTLY` | 0.57 | 10 | 11 / 15 / 14 | 0.29 | 7 | 8 |
| `DROP INDEX CONCURRENTLY` | 0.06 | 23 | 12 / 49 / 17 | 0.02 | 4 | 7 |
| `DETACH PARTITION CONCURRENTLY` | 0.04 | 4 | 10 / 12 / 10 | 0.01 | 5 | 7 |
| `NOT VALID`, then `VALIDATE` | 0.18 | 21 | 17 / 17 / 20 | 0.08 | 5 | 8 |
| `COPY` of 300,000 payments, without its commit | 0.70 | 8 | 18 / 20 / 16 | 0.57 | 4 | 8 |
| What is left of that commit, and a procedure backfills them, committing every 1,000 | 6.5 | 11 | 20 / 21 / 21 | 2.3 | 7 | 8 |
| `DELETE` of them | 2.5 | 5 | 12 / 13 / 12 | 0.41 | 22 | 10 |

In these runs the driver took a `COPY` for done before it had committed, so its commit counts towards the next step. The scenario now waits for it.

The bookings that those steps index are only the ones sold earlier in the run. That table is small, and larger on Interlock, whose earlier steps took longer.

Before each run, with no sales, `pgbench -i -s 50` took **21.6, 21.8 and 22.9 s** on Interlock, and 11.3, 6.4 and 7.3 s on PostgreSQL.

| Target | Result |
|---|---|
| Sales keep their rate, and no member steps aside | Met in every step. No sale failed, was shed or went unanswered. |
| No pause is over 250 ms | Met. The longest was 136 ms. A trial with 4 million rows at `675edc7` had 190 ms, also after `DROP TABLE`. |
| p99 stays within 50 ms | Met in 17 steps of 18, and narrowly in several. **Missed after `DROP TABLE`**, in all three runs. |
| Loading takes at most twice as long as on quorum PostgreSQL | **Missed.** `pgbench -i` took 3.0 times as long, and the large `COPY` and `CREATE TABLE AS` together 2.9 times. |
| The member that took a load ends at most a tenth larger | Met after `pgbench -i`: the accounts took 747 MiB on all five members and on PostgreSQL. Other loads were not compared. |
| Memory stays bounded | One size cannot show this. A member's own process took at most 180 MB, and its PostgreSQL's processes 914 MB of private memory. |

**The targets are set at larger sizes than these, and those were not tried:** a `COPY` of 20 million rows, a `DELETE` of a million, and a `COPY` of a
million into the tables being sold from. Nor did these runs include `pg_restore --jobs 8` of 5 GB, a schema change of half an hour,
the whole online recipe from `int` to `bigint`, faults, or the cost to a hot row (`hot-beside-long-work`).
Since `3c4dc18` a large transaction's rows are inserted many at a time, and the table has not been measured again.

These were each run once, with a development build, on a machine that had other work:

| | Result |
|---|---|
| `pgbench -i -s 500`, two members, at `e69fa72` | 223 s. Both ended at 7,485 MB, and the origin's own process took at most 71 MB. |
| `pg_restore --jobs 8` of a 404 MB dump with foreign keys, three members, at `869f9ff` | 26 s and no error. The members agreed, and were of one size. |
| A `CHECK` constraint that took 15 minutes to add, beside 200 inserts a second, three members, at `08309d6` | It committed everywhere, no insert failed and no member lagged. For half a minute the inserts fell up to 10 s behind, while that restore ran on the same disk. |

## What the work on correctness cost a sale

    scripts/compare YARDSTICK_DIR interlock 5 --clients 160 --seconds 10 --warmup 2      # and 480

Between `0773710` and `ceb3f62`, Interlock gained voted schema changes, large transactions, and many more checks of what users' SQL does.
The two builds took turns three times on a quiet 32-core EPYC, with five members, fresh data and the yardstick's skewed sale. Every check passed.

| Sales a second (p99, ms) | Before | After | Change of the median |
|---|---|---|--:|
| 160 clients | 21,309 (14) / 24,184 (12) / 24,143 (13) | 24,070 (12) / 22,886 (13) / 22,125 (13) | -5.2% |
| 480 clients | 29,197 (35) / 29,608 (32) / 30,291 (31) | 29,135 (32) / 29,477 (33) / 24,718 (39) | -1.6% |

A cost of a few percent is likely, but three runs do not establish it: the ranges overlap. The machine's host took CPU away during the first run
before and the last run after. In the one round that was undisturbed on both sides, the changes were -5.4% and -0.4%.

## A slow member

    interlock bench slow-member --rate 22000 --clients 480 --seconds 900

On a quiet 32-core Xeon at `58982e4`, at half the peak, with one member capped at 17,600/s for ten minutes. All 19.8 million sales
committed. The member stepped aside after 2 s, once. p99 over those ten minutes was 21 ms, and above 50 in 4 single seconds after its
clients had moved. It was online 38 s after the cap was lifted; **while it caught up, p99 was 97 ms.** In a run with the cap on for
100 s, p99 was 14 ms, and 18 while it caught up.

![A member capped at 80% of half the peak](charts/slow-member.svg)

These runs had five members and the driver on one machine of 8 cores, at 2,000/s, which was half of its peak (`f33b59f`).
All sales committed, and nothing flapped.

| | For | Stepped aside after | p99 | Online again after |
|---|--:|--:|---|--:|
| Apply is capped at 80% | 600 s | 2 s | 10 ms | 4.2 s |
| The leader's flushes take 50 ms, then 500 | 200 s | 2 s; it handed over after 1 | 5 ms | 2.0 s |
| The leader is 50 ms away, then its link is narrow | 200 s | 4 s; it handed over after 2 | **442 ms** over the first 100 s, which include that; then 5 ms | 0.6 s |

And these are from an earlier build, on a busy machine:

    interlock bench slow-leader --rate 10000 --seconds 36 --services 400     # and stutter

| | Sales/s of 10,000 | p99 | Stepped aside after | Online again after |
|---|---|---|---|---|
| The leader is capped at 8,000/s | 10,000 | 27 ms, then 17 | 2 s, and handed over | 0.9 s |
| A follower is frozen half of the time | 9,996 | 32 ms | 3 s | 6.1 s |

A slow majority is in [the journal](flow-control.md): sales follow it at 2,400/s with no
tenth of a second under 101 commits of 240, and lag stays under 1,100.

## Half an hour

    interlock dev up --dir D --set replication.log_retention=256MB --set machine.memory=2GB \
        --set postgres.settings.max_wal_size=256MB --set 'clients.pin_to_cores=[]'
    interlock bench slow-member --dir D --rate 2000 --seconds 1800 --services 1000 &
    scripts/watch-growth D 5

An earlier build, on a machine so busy that its latencies mean little. All 3,600,000 sales committed, with member 2
capped from minute 5 to minute 25.

| At minute | 5 | 10 | 15 | 20 | 25 | 30 |
|---|---|---|---|---|---|---|
| Sales a second | 2,000 | 2,000 | 2,000 | 2,000 | 2,000 | 2,000 |
| Memory of member 5, MiB | 85 | 117 | 122 | 124 | 128 | 128 |
| History, million entries | 2.2 | 3.8 | 3.7 | 3.7 | 3.7 | 3.7 |
| Log, MB | 258 | 288 | 288 | 288 | 288 | 288 |
| `seat`, which is only updated, MB | 36 | 38 | 39 | 39 | 39 | 39 |

That was through 158 checkpoints and two vacuums of `seat`. A payment took 111 to 115 bytes
throughout, and the WAL was mostly 257 MB, at most 481.

![Half an hour of load; the lines are thinned to each stretch's extremes](charts/half-hour.svg)

The creep in memory [has been fixed since](memory.md). In half an hour of plain `sale` at 3,000/s on the 8 cores, with a p99 of 16 ms,
member 5 took 91, 105, 105, 106, 107 and 105 MiB at those minutes. One reading of another member was 135.

## Overload

    interlock bench overload --services 400

Three runs on a quiet 32-core Xeon, with five members as `dev up` starts them and the driver on the
same cores. 200 regular connections offer half the peak throughout. For the first 15 s, 14,000 more
connect at once and offer five times as much.

| Peak/s | Committed in those 15 s, a second | Share (target 80%) | Normal again after | p99 from 5 s after the fall | Largest member |
|---|---|---|---|---|---|
| 28,049 | 27,278 | 97% | 1 s | 8 ms | 93 MiB |
| 30,573 | 27,002 | 88% | 2 s | 7 ms | 92 MiB |
| 30,546 (the chart) | 24,431 | **79.98%** | 3 s | 10 ms | 91 MiB |

A fourth run, at `58982e4`, kept 90%, with a p99 of 9 ms from 5 s after the fall.

There was no election, and every audit passed. No regular was shed, though they ended the overload up
to 1.3 s behind. The first two seconds, with all the logins, commit about 60% of the peak. The peak is
that of 200 clients; thousands in a closed loop get more, as the yardstick's runs below show.

**Missed: not all of the excess is answered, and not at once.** About 27,000 transactions a second get
`53000`, most after the full half second, and the slowest after 2 s as the driver saw it. That keeps
all 14,000 connections busy, so about half of the stampede's buyers wait inside the driver and are
never sent. They are reported as `failed`, and are not part of the recovery. Refusing them all
would leave about 60% of the peak; [the journal](overload.md) has that choice.

![Three times the peak, and then half of it](charts/overload.svg)

The [yardstick](../scripts/README.md) on the same machine, one run each of 3 to 10 s, in this order:

| | Sales/s | p99 | Moves to the next URL |
|---|---|---|---|
| 200 clients | 29,745 | 14 ms | 0 |
| 3,000 clients | 32,501 | 154 ms | 0 |
| 9,000 clients, `--rate 100000` | 36,645 | 6,357 ms | 250 |
| 200 clients, `--rate 15000` | 14,972 | 10 ms | 0 |

In one earlier run of the 9,000, 1,800 clients moved and 167 commits ended unknown, as if a member had
stepped aside. Its logs were not kept, and three runs with logs did not repeat it.

For the crowds the password was stored with one iteration. **With PostgreSQL's 4,096, one yardstick
cannot connect 3,000 clients:** libpq's stretching takes every core, and its logins time out.

## Dozens of groups

    interlock dev up --groups 36 --port 0 --dir D
    interlock bench many-groups --dir D

180 members accepted writes after 21 s, and took 7.6 GB of disk, on an earlier build. On a quiet Xeon at `58982e4` the groups
committed all of the 7,200/s offered, with a p99 of 100 ms, through 22 random faults, six at a time. Every audit passed.

An idle member with its PostgreSQL took 0.43% to 0.61% of a core on the earlier build. In a group of nine the leader
took 0.88%, three quarters of it for consensus. An earlier measurement had 1.1%, and nothing was done about
it in between, so the target of 1% is met only narrowly if at all. The figures are the run times in
`/proc/PID/task/*/schedstat`, over 10 and 30 s.

## 20,000 connections

    interlock bench idle-connections      # as many as one process may open

On a quiet Xeon, 19,300 idle connections took sales from 30,504/s to 29,218/s. That is 4%, against a target of 10.
While they logged in, sales were 27,621/s. With 20,000 from eight [yardsticks](../scripts/README.md), an earlier build grew by 4.6 KB for each,
against a target of 32.

## Enquiries

    interlock bench enquiries --rate 10000 --seconds 12

On a quiet Xeon, **10,000 sales and 100,000 reads a second** held, with a p99 of 19 ms for sales, 15 for reads, 9 for synchronized reads
and 16 for staleness. No higher rate was tried.

**The gateway's cost on reads.** `pgbench -S -M prepared -T 3` at scale 2, against one member of five
and plain PostgreSQL in turn, on an earlier build and a busy machine. Medians and ranges, in thousands a second:

| Clients | Runs | Interlock | Plain |
|---|---|---|---|
| 1 | 6 | 10.3 (8.0 to 16.6) | 18.4 (11.3 to 25.9) |
| 8 | 3 | 93 (59 to 109) | 246 (130 to 306) |

A read takes about 40 µs longer. With eight clients the member is held to its share of the cores, and
plain PostgreSQL is not.

## Beside an old snapshot

    interlock bench old-snapshot --services 2

At `3c5968f`, with all sales on 1,000 seats, a sale visited 13 pages of `seat` before the snapshot, and 19 to 20 throughout the 140 s and 240,000 sales beside it.
Without [hints](busy-rows.md) that had risen to 800 by as many sales. This was one member and a development build, on a busy machine.
The rate went from 2,170 a second to 2,091, 1,896, 1,812, 1,730 and 969, and we do not know how much of that was the machine's other work.
**The rate on a quiet machine, five members and a snapshot of half an hour have not been measured.**

## Data larger than memory

Shortly before `815778b`, on a quiet 32-core EPYC with one virtual disk. Three members had 8 cores and 1 GB each, page cache included, and 4.4 GB of data.
`pgbench` sent sales from 144 clients for 9 s, and then from 96 for 12 s while one member applied nothing. Each row is one run, in this order.

| | Sales/s | p99, ms | Reads and writes a sale, on each member | Applying the backlog |
|---|--:|--:|---|--:|
| Four appliers, the default | 5,908 | 43 | 1.6 and 0.9 | 29,286/s |
| Eight | 6,493 | 36 | 1.6 and 0.9 | 36,059/s |
| Eight, with batches of 1,024 | 7,308 | 33 | 1.6 and 0.9 | 32,484/s |
| *The default, selling only seats that fit in memory* | 11,375 | 18 | 0.1 and 0.1 | 84,266/s |
| Four, with an eager background writer | 6,366 | 42 | 1.6 and 1.0 | 34,415/s |
| Eight, with `shared_buffers` at 450 MB and not 256 | 7,593 | 27 | 1.6 and 0.9 | 42,231/s |
| *In memory again* | 12,410 | 17 | 0.1 and 0.2 | 89,337/s |
| The default again | 7,753 | 24 | 1.7 and 1.0 | 36,921/s |

**Missed: the rate is 0.52 and 0.62 of that in memory, against a goal of 0.8.** Each sale reads a leaf and a heap page that no other sale needs soon.
A backlog was applied five times as fast as these sales came, but they are not the peak of five members. On separate machines that ratio was 1.6, against
a goal of 3, and nothing has been changed that would move it.

### Restarts and transfers by size

    scripts/measure-size CGROUP 58000      # and 4000

An earlier build, on a busy machine. Three members with 512 MB each, page cache included, and four appliers. The disk is virtual, and its
host may cache it.

| Data | Sales/s on two members | p99 | Applying a backlog | Restart after a crash | State transfer |
|---|---|---|---|---|---|
| 217 MB | 8,255 | 24 ms | 60,221/s | 1.8 s | 2.2 s |
| 2,152 MB | 4,697 | 33 ms | 16,450/s | 2.3 s | 21.5 s |

A run at 540 MB shared the machine with the 36 groups, and is slower than either: 1,474/s, 6,884/s,
6.6 s and 4.4 s. The appliers prefetch each batch's pages; we did not measure them without that.

- **256 MB is too little.** Under a bulk load the member's own process takes 130 MB. With that limit
  it was killed for memory while loading, and in another run while starting to serve a state transfer.
- **A bulk load bloated the member that took it**, which writes each row tentatively and then for good:
  3,776 MB against 2,123 MB on the others. Vacuum makes that space reusable, and does not give it back.
  A large transaction's tentative rows are now vacuumed first, as [measured above](#long-work-beside-sales); this load has not been repeated.
  Since that run, a transaction that is large beside its table [reclaims its own first copy](large-transactions.md#the-origins-first-copy). Small ones do not.

**Extrapolation, not measurement.** At the 100 MB/s seen at both sizes, 800 GB transfer in 2.2 hours,
and in 67 minutes at the default cap of 200 MB/s. A restart replays WAL, so it should not grow with
the data. An hour's outage at 30,000/s is 108 million commits, or 32 GB of log at the 300 bytes each
seen above; the log holds that by default [if the disk has room](../docs/sizing.md). With the load going on, catching up
takes another hour at 60,000/s. At 16,450/s it **never ends**: with data that cold, that member could
not follow 30,000/s at all. At a load of 10,000/s it would take 93 minutes.
