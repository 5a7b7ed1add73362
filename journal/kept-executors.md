# Keeping executors

**The problem.** Of the 300 µs that backends spent on a sale, `ExecutorStart` took 43 and `ExecutorEnd` 7. More hid in the
run itself: opening indexes, building projections, checking expressions on first use. PostgreSQL caches a prepared statement's plan,
but builds its executor anew each time, and for one row that costs nearly as much as the work.

## The options

| | |
|---|---|
| Our own executor for inserts and updates by key | Rejected on paper. It needs the same cached state, and a second copy of PostgreSQL's rules for defaults, checks and triggers. |
| Put off the tentative write until the table is read again | Rejected on paper. About 25 µs, and every way of reading a table would have to know. |
| **Keep PostgreSQL's own executor, and rewind it** | Built. It covers joins, `ON CONFLICT`, `FOR UPDATE`, foreign-key checks and PL/pgSQL, because it is not ours. |

Groups taking turns on Xeon, 480 clients, the median of four runs of 2 s: backends fell from 307 to 252 µs a sale, and sales rose from
33,000 to 35,000. The machine was noisy: the runs were 34.3, 29.1, 28.5 and 33.0 thousand before, and 36.4, 28.2, 29.7 and 35.0 after.
[one-machine-runs](one-machine-runs.md) has the longer comparison.

## What makes it safe

- **A parked executor holds nothing**: no pin, lock or reference. Its memory hangs under its plan's, so it needs no table and no
  clean-up. We first meant to keep it under a resource owner of its own, but an open relation would have blocked that backend's own DDL.
- **A resumed one holds exactly what a new one would.** Skipping the references to row descriptions would have saved a little, and
  made PostgreSQL's own clean-up after an error wrong.
- **Any news of the catalog drops them all.** Working out which are affected would be a second dependency system.
- An executor is not kept if it calls a user's function, or has a node that we have not listed.

## What we got wrong

All tests passed, and a sale's check too. [A reviewer](review.md) then found three bugs within a quarter of an hour: a `LEFT JOIN`'s row
of nulls was cleared, a `FOR UPDATE` that stopped early kept its pin, and `'now'` inlined into a check went stale. The first two
were errors on the second run, and the third refused a good row. Our test had both joins and locks, but never an unmatched row or an early stop.

Two guards had no test for a long time: the check of rights on resuming, and the news of relations.
[checks-that-can-fail.md](checks-that-can-fail.md) says what each is needed for.

Each of PostgreSQL's major versions will need its nodes read again.
