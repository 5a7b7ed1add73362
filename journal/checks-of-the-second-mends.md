# Independent checks of the mended build

Each was made by someone who wrote none of the code, on a release build, with three or four cores of a busy machine. [The first checks](checks-of-the-first-mends.md) came before these.

## Three searches of `03fd58c5`

| Part | What held | New bugs | Of those, not in 0.2.0 |
|---|---|--:|--:|
| The core, with recorded histories | 19 histories in all modes, and 9,700 interleavings with and without lanes | 4 | 3 |
| Clients and connectors | 55,000 sales through the feed beside 36 faults; 240 revokes; six drivers | 8 | 3 |
| The operator's tools | Two rolling upgrades from 0.2.0, 11 restores, 20 switches of site, 14 ejects | 6 | 4 |

The worst came of a mend: [a waiter that left its lane](bugs/lane-waiter-lets-a-table-lock-pass.md) oversold trains with default settings. Three of the eighteen are open, and several more in part.

## Three attacks on the next mends, at `26713dbc`

| Mends | What held | Regressions | Other gaps |
|---|---|--:|--:|
| Locks, lanes and convoys | 44,600 recorded transactions beside 56 faults, also among members of 0.2.0 | 2 | 0 |
| Libraries, rights, the feed and `move-in` | 14,934 sales through lib/pq beside 55 faults; 3,720 snapshots in the feed's ids | 2 | 5 |
| Disks, catching up and histories | 46,605 requests beside 34 faults, and a rolling upgrade | 5 | 0 |

Ten of the fourteen are mended. The README's known issues have the others, but for one that is [a cost of its fix](bugs/stalled-slot-fills-every-disk.md). The search has not run dry.

## What the whole suite found

It ran twice before the last mends, and each time one test of over 3,000 failed. Both were regressions of the product: [a damaged catalog](bugs/earlier-release-writes-unreadable-rows.md) that kept a member down, and [a skipped value](bugs/lane-draws-past-a-table-lock.md) of a sequence.
A third run failed in `lane_parity::under_auto`, by the test's own fault. It added up looks at a list of notifications that no look empties, and so counted one twice.

## What was not checked

- **The mends after `26713dbc` had one attack of half an hour,** which found [a gap in the feed's](open-without-a-test.md#doubled-or-lost). They are those of the three attacks' finds, the skipped value, and four of the operator's tools: `854ab886`, `f4ddfaad`, `a84515ed` and `0735c94d`.
- `b63614af`, `c81e3141`, `efd59530`, and the refusals of `252c2d41` were only read. Most attacks used neither TLS nor PostgreSQL 18.
- New tests ran 8 to 20 times each, and not 30. The unit tests of the label's lock, the mixed check, the balancer's pools and the passing read error were not run without their fixes. Their scripts showed those bugs.
- The tests of libraries cut a connection through a relay, and kill no member.

## Leads that nobody has followed

- A fallback after a lane's second run may pair the newer start with the older snapshot, and lose an update. By reading; stress did not show it.
- A read error on the header of a WAL segment seems to skip the inspection of the WAL. By reading, also in 0.2.0.
- A slot's read that ends in `ROLLBACK AND CHAIN`, or a pipelined `ROLLBACK`, gets its changes again.
- A consumer may skip the backlog of a partition that has been dropped, since tables are matched by OID.
- A `local` session with an unchecked role cannot read `interlock.members` while it is cut off.
- A head start of a job that is later aborted probably leaves dead rows.
- Convoys in which a tenth of the sales write 600 rows sold 92 to 178 a second, against 180 to 210 on 0.2.0. The runs were noisy.
- 1,000 `CREATE TABLE`s in one transaction took 18.5 s, against 13.7 s on 0.2.0. That was one noisy run.
- Postgres.js 4.4.0 hung in the relay's test, for an unknown reason.
