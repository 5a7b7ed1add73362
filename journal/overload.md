# Who is served in an overload, and who is told when

**The problem.** The queue was served in order, with a deadline of 500 ms. Under overload every
answer, sale or refusal, therefore took 500 ms. A steady application with 200 connections fell ten
seconds behind, and was still catching up long after the load had fallen.

**The driver came first.** Two runs shed nothing at all: on a busy machine the driver spent the whole
overload stretching 14,000 passwords. `interlock bench` now stores a dev group's password with one
iteration while it runs a crowd. The server's work for a login is the same, and the load arrives.

## The alternatives

Five members confined to eight cores, which sell about 7,000/s. 200 regular connections offer 3,500/s
throughout, and 14,000 more connect at once and offer 17,500/s. Other work kept the load average
between 65 and 270, and moved the rates more than any policy did. Latency told them apart.

| Queue | Runs | The stampede's sales, p50 | The regulars |
|---|---|---|---|
| In order, 500 ms (`e6f8f89`) | 2 | 533, 549 ms | 10 s behind; not recovered 13 s after the fall |
| In order, 50 ms (the same, with `queue_wait_max_ms`) | 2 | 186, 268 ms | 7 s behind |
| Newest first while over 512 wait, 50 ms (not committed) | 1 | 209 ms | 7 s behind |
| Newest first while any are shed, 50 ms (`6f0f624`) | 1 | 39 ms | 6 s behind |
| **And 5 ms once a crowd has missed 500 ms** (`4be3f55`) | 1 | 32 ms | p50 28 ms, never more than 1.3 s behind |

In the last row's run the group committed 7,216/s, and 7,137/s in order just afterwards.

**Wrong guess: a short deadline is enough.** A queue of 512 is never shed, so that busy clients are
safe. A refusal then waits to be pushed out of those 512, whatever the deadline says: 100 to 200 ms.

**Chosen.** As in CoDel, a burst gets the long deadline, and only missing that one turns on the short
one. Two things had to be added, both found on paper and now held by tests in `pool/tests.rs`:

- With prompt refusals the queue is short, so its length cannot say when the overload is over. A few
  hundred clients that retry at once would keep it going for ever. So the pool counts *distinct*
  clients shed in the last second, and stops shedding promptly when they are 512 or fewer.
- Clients that retry at once could keep a loop doing nothing but refuse. Prompt refusals are limited
  to four for each transaction admitted; past that, the long deadline holds those clients back.

## With the driver on the same cores

There that policy kept 49 to 88% of the peak on a busy machine. On a quiet one it kept 58%, and the
regulars ended 6.6 s behind. A profile showed the driver taking 6.3 cores and the loops 5.7, for 15,000
sales and 60,000 refusals a second. Over half of both was the kernel's, for loopback packets.

One run each, offered 79,200/s against a peak of about 26,400. The figures are the means of the third
to fifth seconds. The regulars offer 13,200/s.

| | Sales/s | Of them regulars' | Refusals/s |
|---|---|---|---|
| As above | 15,900 | 600 | 63,400 |
| Regulars first | 16,300 | 11,400 | 65,200 |
| And 10 backends a loop, with twice the driver's threads | 15,800 | 10,700 | 63,800 |
| Regulars first, two prompt refusals for each admission (and half again the driver's threads) | 20,300 | 11,900 | 41,300 |
| Regulars first, one | 26,900 and 23,900 | 10,200 and 9,700 | 27,500 and 24,700 |
| **And others only while under 2 statements run, on average** | 24,300 | 14,200 | 27,800 |
| The same, under 1.2 | 22,400 | 16,400 | 26,500 |

**A refusal costs about a quarter of a sale,** counting the driver's side. So answering all the excess
of three times the peak, and keeping 80% of it, do not both fit on this machine. We chose the sales. A
loop with time to spare still refuses four for each admission, and a full one refuses one. The others
wait out the deadline, which is what limits 14,000 connections to 28,000 refusals a second.

**Regulars** are connections that had gone 1.5 s without being shed when the crowd formed. They go
first, seven times in eight. That alone left them falling behind: the crowd's transactions, let in
during lulls, made each of their six round trips wait. Looking at the statements running at one moment
did not help; their mean over 20 ms did.

**Wrong guess: a missed deadline marks the overload.** With that, three full runs kept 83, 79 and 90%,
and in the last two some regulars were shed, from the fourth second on. The 79% run was not normal within
5 s. We read it so: on a fast loop the crowd stood just short of 500 ms until it counted as regular
too. Now a long queue is enough, and three more runs shed no regular and kept 87, 83 and 85%.

**Then `brisk_max` came,** and the share fell to 55%. With two transactions under way the mean stayed
low, so a full loop seemed to have time for refusals. A lower bar for "full" gave 65%, and lifting that
limit during an overload 83%, one short run each. [The final runs](scenario-runs.md#overload) have both.

**Refusing BEGIN** would save up to two of a refusal's three round trips, and was rejected on paper. If
it left the session idle, a client that did not look would run its statements one by one, outside any
transaction. If it left a failed block, drivers that take a failed BEGIN for no transaction would be stuck in it.

## A crowd of libpq clients

Threads of one process stretch passwords no faster together: `pgbench -C` logged in 381 times a second
with one thread, and 570 to 770 with 2 to 100. The yardstick took 6.6 s to connect 800 clients, and
with 3,000 its logins timed out until it gave up. Two things were built and taken out again:

- **1,000 iterations for a dev group's password** connected 3,000 in 3.6 s. JDBC refuses fewer than 4,096.
- **Challenging only 32, or 6, local clients at a time** did not get 3,000 in either: with 6, about 170
  a second. And 6 held up the bench's stampede by seconds.

It stays the client's problem. The server's part of a login is small: 14,000 take about a second.

## Clients that reconnect

The yardstick answers `53000` by logging in again and preparing all its statements, which costs far
more than the sale that was refused. Once a shed client hangs up, its loop admits ten logins a second,
and refuses the others after a second, before any password is stretched, until the queue is short.

One member and the yardstick sharing eight cores, 1,000 clients, `--rate 60000`, one run each, beside
what 200 clients sold just before:

| | Sales/s | Of 200 clients' | Moves to the next URL | The driver's cores |
|---|---|---|---|---|
| In order, 500 ms | 4,209 | 83% | 0 | 0.5 |
| 50 ms, logins free | 2,438 | 79% | 2,227 | 5.4 |
| 50 ms, logins slowed | 4,562 | 92% | 3,682 | 0.7 |
| As it is now | 8,583 | 104% | 0 | 1.0 |

In the first and last rows nobody waited 500 ms, so all were queued. With apply capped at 500/s and
1,900 clients, both the first and the last policy shed and sold exactly 500/s; slowing logins gained
nothing there. In both, about 490 commits ended unknown, most likely those in flight when the driver
cut its connections, since up to 1,024 may await their verdicts.

**What it costs.** While logins are slowed, an innocent one may be refused too, and waits a second
to hear it. The first 500 ms of an overload are as slow as before.
