# A search for `SKIP LOCKED`

## The problem

`scripts/run-workload URLS skip-locked` had [0.15 of quorum PostgreSQL's rate](cheaper-sales-measured.md#contended-workloads), where an earlier table had 0.43. We took that for a regression.
It was none. The 0.43 was measured on [work that was set aside](set-aside-work.md), whose [batches](lock-batches.md) asked about many rows at once. [The rebuilt ones](lock-batches-rebuilt.md) stop at the first row that is held.
So each of the 24 workers paid a round trip for each row that the other 23 held, and those hold up to 460.

## The options

| Option | Verdict |
|---|---|
| Ask only which rows are held, and then lock the others | Not built. It takes two round trips, and all workers would go for the same rows in between. |
| **One request for the first so many that are free** | Chosen. The manager had that policy already. |
| Take any row that was not granted for a held one | Wrong. A job's reservation takes rows out of a grant afterwards, and the rows behind them were never looked at. So only those before the last grant count, and the table's lock ends the list. |
| Fetch past the `LIMIT` from any plan without effects | Not taken. A filter could scan the rest of a table for rows that nobody wants, or raise an error about one. [That case stays slow](bugs/skip-locked-asks-for-each-row.md). |
| Also skip a row whose commit is not yet visible, as the first batches did | Not tried. |

A request that meets a coarse fold used to wait there, and then take all its locks. One that wants only some of them now gets none, and its rows go one by one.

## Figures

Five members with three loops each, in release builds, on a machine with a load of over 100 on 32 cores. Runs took 3 s, and each passed its check. PostgreSQL was not run.

| | Commits a second | p99, ms |
|---|--:|--:|
| Before | 224 / 176 | 383 / 535 |
| With the search | 475 / 417 | 90 / 95 |

## An independent attack

It found nothing. It compared the result and the set of locked rows with a model in 948 random cases, with six modes of holder, three isolation levels, partitions, `OFFSET`, and an error just past the `LIMIT`.
Workers also took 23,000 jobs from a queue while a member was killed, and each was done once.
