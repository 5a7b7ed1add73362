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

## Where it falls short

With five members as `dev up` starts them, and the driver on the same cores, **no policy met the
targets**. Each was offered three times a peak measured just before, at a load average of 80 to 125:

| Queue | Share of the peak | The stampede's p50 | p99 from 5 s after the fall |
|---|---|---|---|
| In order, 500 ms (an older build) | 91% | 3.4 s | 8.1 s |
| As it is now | 58%, 49%, 88% | 0.3, 2.0, 0.4 s | 5.4, 4.9, 3.4 s |
| The same, with one prompt refusal for each admission | 69% | 2.3 s | 5.0 s |

So prompt refusals probably cost throughput there. The old queue refused few, and left over half
of the stampede's buyers waiting inside the driver. We kept the new one, since it answers the excess and
recovers sooner, but these runs are too noisy to settle it. The next thing to try is a cheaper
refusal: today a client is refused at its first statement, after BEGIN, and must then roll back.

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
