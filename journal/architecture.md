# The architecture: stock PostgreSQL behind a gateway, and only the applier commits

## The problem

Tollgate Rail needs 30,000 sales a second with the slowest 1% within 50 ms, on five to nine
servers that all take writes, and may never sell a seat twice or lose a booking. The systems we
could buy fall short. On one 32-core machine Galera sells about 12,000 seats a second and stops
for 1 to 6 seconds when a member dies. PostgreSQL with quorum commit sells 28,500, but has one
writer, and gets there only because that writer may use every core of the machine: held to five
cores, it did 7,334.

## The options

| Option | Fate | Why |
|---|---|---|
| Our own SQL engine | Rejected on paper | Perhaps twice as fast, but nobody would trust it with 800 GB of bookings, and it would never catch up with PostgreSQL's SQL. |
| Commit in the client's backend, as Galera does | Rejected on paper | Saves a hop, but needs an in-order wake-up for each commit, cannot roll back an idle lock holder without closing its connection, and leaves 20,000 connections to someone else. |
| Logical decoding | Rejected on paper | It sees a transaction only after it commits or prepares, which is too late to certify. |
| Run tentatively, hand off the write set, roll back; the applier commits on every member | **Chosen** | One write path. A backend is free before the broadcast, and a local lock holder can always be rolled back. |

The choice has a price: the originating member writes each row twice, once tentatively and once
for real, and the first copy is left for vacuum.

## What the prototype measured

Before any of this code existed, a throwaway prototype in C ran the data path: capture, hand-off,
one flushed log, certifier and appliers. It had no consensus, no network between members and no
faults, so it is an upper bound. These are its figures, not ours: single runs of 7 to 20 s of the
`sale` of the yardstick, a load driver from outside this repository, on one noisy
32-core virtual machine (AMD EPYC), driver included.

| Variant, 5 members | commits/s |
|---|--:|
| A thread and a backend for each client | 21,000 to 26,000 |
| One event loop and a pool of 16 to 24 backends a member | 18,000 to 21,500 |
| The same, each member on 5 cores of its own | 25,400 |
| 3 loops a member, each sharing one core with its 8 backends, 1 applier | 32,800 |
| The same with 4 backends a loop and 2 appliers | 40,100 |
| 9 members, 3 cores each | 33,000 |

Taking turns with the peers, the best variant did 35,600 / 33,700 / 33,400, against Galera's
12,000 / 12,000 / 11,200 and quorum PostgreSQL's 28,500 / 28,900 / 26,800. A backlog was applied at
41,000 transactions a second by one applier, 59,000 by two and 111,000 by four.

## Wrong guesses

- **87,000 a second.** That first estimate added up the work and forgot the waking. On a virtual
  machine, waking an idle core costs the sender about 10 µs and the receiver its caches.
- **Pooling is the gain.** Alone it was a loss, and huge pages gained next to nothing. What paid
  was keeping a loop and its backends on one core.
- **One applier is enough.** It is not, even for the target.
- **Hot rows suffer from lock waits.** Letting the applier override tentative row locks changed
  nothing: 655 commits a second, with 43 aborts for each. Hot rows need a queue.

## What we fixed first

Several parts were built at once, so the seams came first, in the `writeset` and `link` crates.

- **Changes are opaque outside the extension.** The certifier sees only claims: a 63-bit hash and
  a mode. Every rule about rows, unique values, foreign keys and schemas is expressed in those two
  modes, so the certifier has one rule.
- **The extension works out a transaction's snapshot position**, not the gateway. A lower bound
  taken by the gateway would be safe, but grows stale across `BEGIN; SET ...;` and a pause.
- **A backend can ask its member for things over a second socket.** Answers sent down the client
  connection would queue behind the client's pipeline. With that one channel, fences, sequence
  leases, outcomes and the barrier inside a query string need nothing from the gateway.
