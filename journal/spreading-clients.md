# Spreading clients after a fault

**The problem.** After a power cut on all five members, every client reconnected to the first that came up, and stayed.
Of 20,000 sales a second, about 10,000 were served for as long as we watched, while four members idled. The guide
advised a lifetime for connections, which kiosks and most pools do not have.

PostgreSQL's protocol cannot redirect a client. A member can close a session, and it can refuse a login with `57P03`,
after which libpq and asyncpg try their next host. Closing alone does nothing, since the client starts again from its
first host. Refusing alone does nothing for clients that are in already.

## The options

| Option | Verdict |
|---|---|
| Run a crowded member's transactions on other members | Rejected on paper. Type OIDs differ, a client would depend on two members, and one gateway would need six cores. |
| Close and refuse whenever a member queues and others have room | Rejected. `pgbench` pointed at one member is exactly that, and it gives up when a connection closes. So does any application with one host. |
| The same, but only for sessions that logged in around a fault | **Chosen.** Such a client has just shown that it reconnects, and it did not choose this member. Without a fault nobody is disturbed. |

Details that the model in `balance/tests.rs` or a reading decided:

- **Load is transactions under way, not connections.** Most of 14,000 kiosks are idle, and a slow member should count as loaded.
- **Each active session is closed at a rate, and there is no quota.** A quota taken from the number of connections would close all the active
  ones at once if most were idle.
- **A member that has not started to queue refuses too,** if it is above the mean of those that are not closing. Otherwise the crowd
  moves to the second host as a whole, then to the third, and the tail is bad at each.
- **One refusal for each close.** That bounds what a client with one host can suffer.
- **A session is closed when it next speaks,** so its client gets `57P01` for a statement that did not run. Closing an idle socket races with
  the next statement, and leaves its outcome in doubt.

**Wrong guess:** that it is enough to stop when closed clients do not turn up elsewhere. Two crowded members whose clients each knew one
host kept each other going, because each took the other's closing for a fault. A reader then showed that unrelated logins on a third
member pass the trial too. Both now have a test, and arrivals stop counting as failovers 30 s after the closing began.

## A URL for libpq 15

libpq 16 can shuffle its hosts, and 15 cannot. Several addresses under one name do not help, since `getaddrinfo` sorts them. Refusing by the
number of connections fails in a burst: reports are 100 ms old, so every member thinks that it has too many, and a client is refused by all.
With `interlock.load_balance=on`, a member instead takes one login and passes one on for each online member with a higher id. That is a
round robin with no shared state, and the last member never refuses. Its weak spot is the third of a second after the last member dies,
when the others still pass logins on to it, and one connection attempt in five fails.

## Measured

Five members and five drivers on separate machines of 8 cores, 1,080 connections without a lifetime, 20,000 sales a second offered. One run each.
The members were started again 2 to 6 s after the cut, a second apart. The new build is `371fe43`, which also [pins its loops](pinning.md).

| | `cd0657a` | `371fe43` |
|---|---|---|
| Power cut on all | 8,000 to 11,000 a second for the remaining three minutes | Sales resumed after 7 s. The backlog was gone and p99 was 34 ms **25 s after the cut**. |
| One member loses power for 10 s | Still behind | p99 65 ms for 3 s, then 30 to 38 |
| A rolling restart, 7 s apart | Still behind; it ended with 4,000 to 9,000 a second | p99 of 37 to 135 ms during it, and 30 ms 3 s after the last |

Both passed the yardstick's check. An earlier run without pinning (`be16096`) offered 25,000, about four fifths of its peak. The rate came back as
quickly, but with so little to spare the 15 s of arrivals that had piled up took 160 s to work off, through the later faults.

**Since then, logins are no longer refused for balance,** and these figures hold only for clients that begin with another host when they
connect again. [The bug](bugs/logins-refused-for-balance.md) says why.
