# Release 0.2.0

The code was frozen at `d0b21412`. Only documents and the recorded profile have changed since.
[The final check](final-check-of-0.2.0.md), [the independent tests](checks-before-0.2.0.md) and [the figures](release-0.2.0-measured.md) have entries of their own.

## Whole runs

| Commit | PostgreSQL | Result |
|---|---|---|
| `ff31651c` | 18 | **18 of 2,902 tests failed.** The causes are below. |
| `d0b21412` | 15 | `.ci/run` passed on a clean clone, at a load average of 85 and more. |
| `d0b21412` | 18 | All 2,941 passed. We had stopped an earlier start after 266 passes, since it had only ten cores. |

On 16 and 17 the extension was compiled, and no test was run.

| Failures on 18 | Cause |
|--:|---|
| 5 | [A confirmed statement stayed uncommitted](bugs/lone-statement-stays-open-on-18.md). |
| 1 | [A member discarded a sound database](bugs/orphan-passes-for-an-emptied-file.md). |
| 2 | [Reads from the disk went unnoticed](slow-to-apply.md#on-postgresql-18). |
| 9 | Set-ups that later versions refuse or treat otherwise. On 18 one of these tests now checks nothing, since there are no unlogged partitioned tables, and two leave the first role a superuser. |
| 1 | The protocol's fuzzer compared a Query within an open pipeline, which plain 18 leaves open and a lane commits. In four tries by hand, the status that the client got was true. On 18 the fuzzer now sends a Sync first. |

## Installing and upgrading

- From a fresh clone, `make demo`, `interlock dev up` and `make package` worked as the README says. So did the pages on replicas and the standby site, for a reader who was new to the project.
- After `cargo install --git`, `interlock bench demo` passed outside the checkout.
- From the installed package it **failed one check of eleven,** at a load average of 100: 656 buyers counted as given up. None was refused, and all came in the last second, so they were probably still in the driver's queue.
- What `a630f14d` and `ff31651c` had stored opened whole, after a crash. `make deny` passed.

## Seen and not traced

- `scripts/run-workload URLS no-lane` once stopped with an error in `pay()`, at `ff31651c`. The message was lost, and six later runs passed.
- Logins took over 2 s in five of eight runs with 900 clients or more.

## Not built

- **The sale:** one set of locking rules for lanes and backends, a certified run for whole transactions, and keeping more of what ORMs send in a lane.
- **Hot rows:** running their step-by-step transactions on one member, and making turns and places one thing.
- **Power cuts:** a start whose time does not grow with the data, and a setting by which four of five members resume.
- **The code:** named pause points for tests, a type for a statement's state, and the rest of the renames.

The switches by which [cache misses](cache-misses.md) were timed, and the trials that gained nothing, are parked: `git cherry-pick 4ca3b304cfa43550aef72943fa7860f52a73c509`.
