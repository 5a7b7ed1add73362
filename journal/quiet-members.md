# What a quiet member costs

**Problem.** The customer runs 36 groups of five on 32 cores, at 200 sales a second each. That allows a group 890 ms of processor time a second, with its driver. The machine held 132 sales a second.

## Where the time goes

One group of five small members sold 200 seats a second to ten clients. Old and new release builds ran side by side, three times, for 12 s, on a machine with a load of 40 on 32 cores. Lanes were off.
The figures are milliseconds a second, over all five members.

| Thread | Before | After | The change that explains it |
|---|--:|--:|---|
| `inventory` | 57, 57, 51 | 27, 28, 27 | Half of its profile was `Path`'s ordering, which parses components at each step of a tree. The maps are now hashed. |
| `page-audit` | 32, 31, 29 | 9, 8, 8 | Each look filled a fresh buffer of 1 MB to read a few kB of WAL. It is now 64 kB. |
| `member` | 56, 57, 54 | 19, 21, 19 | Flow control woke for every commit, to see whether a burst had begun. The replicator now wakes it only for one. Wake-ups fell from 2,450 a second to 510. |
| `heartbeat` | 17, 17, 16 | 16, 16, 16 | None. |
| Appliers | 251, 244, 228 | 255, 252, 236 | |
| `consensus` | 232, 219, 215 | 231, 231, 221 | |
| `replicator`, `log-write` | 244, 231, 224 | 238, 241, 232 | |
| Clients' backends, gateway | 235, 243, 233 | 245, 241, 240 | |
| **All** | **1,147, 1,123, 1,076** | **1,067, 1,063, 1,023** | |

No detector looks less often, or at less. The new build also has the other changes of its day, which seem to cost about 2%.

## The goal is missed

The three changes save 88 ms, or 8%, and a group still takes a fifth more than its share. 36 groups were not run.

We had taken the detectors for the main cost, and they were a tenth. Two thirds is the fixed cost of a batch, since at this rate each holds one sale: 250 µs in each applier,
and about ten wake-ups of the three threads that keep the log, on each member.

**Not tried.** A member could let others' commits gather for a few milliseconds while none of its own clients waits for them. The appliers' share would then fall with the size of the batches.
