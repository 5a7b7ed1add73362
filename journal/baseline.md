# The baseline: v0.1.0

The first whole version is commit `1e46318bf767a408ebe15ad19d8f37c0f1287885`, tagged `v0.1.0`. Every
later gain is measured against it.

The yardstick, on one virtual machine with 32 AMD EPYC cores that ran nothing else, driver included.
Each run started its system afresh, loaded 2 million seats, and measured 8 s after 2 s of warm-up.
The systems took turns, three times each, and the check passed after every run with every URL reachable.

| `sale`, closed loop | Clients | Commits/s | p99, ms |
|---|--:|--:|--:|
| **v0.1.0**, 5 members | 160 | 15,973 / 15,915 / 16,830 | 18 / 17 / 16 |
| **v0.1.0**, 5 members | 480 | 18,520 / 18,487 / 21,326 | 41 / 41 / 39 |
| **v0.1.0**, 9 members | 432 | 15,938 / 17,443 / 17,694 | 54 / 48 / 47 |
| Galera, 5 members | 160 | 9,183 / 10,282 / 10,331 | 66 / 47 / 50 |
| Quorum PostgreSQL, 5 members | 160 | 21,050 / 21,951 / 19,871 | 21 / 20 / 23 |

On another machine of that kind, `hot` offered at 2,500/s to five members committed 352 / 361 / 305 a
second, with a p99 of 6 s.

This machine is slower than the one the prototype ran on, where Galera did 12,000 and quorum
PostgreSQL 28,500. So compare within a table, never across them. Within this one, the first version
was ahead of Galera and behind quorum PostgreSQL, where the prototype had been ahead of both. That is
what consensus, and doing everything properly, had cost. [speed.md](speed.md) takes it from there.
