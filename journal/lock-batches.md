# Locking a statement's rows in batches

**The problem.** Every row that was locked, written or skipped cost a round trip to the leader. Of 24 workers that each took 20 rows with `SKIP LOCKED`, 16 finished nothing in a run: a newcomer paid for
up to 460 held rows, and their holders committed meanwhile. An `UPDATE` of 1,000 rows took 4.8 s through a distant follower. [An earlier batching](bugs/rows-fetched-ahead.md) had offered nine buyers one seat.

**The floor** is one round trip for each statement that locks, since the group must hear of it before its client does.

| Option | Verdict |
|---|---|
| Write first and lock afterwards, as bulk statements do | Not built. A rival's applier then rolls the writer back, where PostgreSQL would wait, and a duplicate gets `40001` for `23505`. |
| Guess the rows, and let the manager recall a wrong guess | Not built. A rival's `SKIP LOCKED` would wait for the guesser's member. |
| Run the plan twice, first for its rows' keys | Not built. Every sort is done twice. |
| Fetch ahead only if no expression can fail, as for a plain scan's page before | It leaves out `SET n = n + 1`. |
| **Fetch ahead where nothing has an effect, and put an error off until its row** | Chosen. It replaces the batches by page. |

The README says why no query can tell. The further locks ride on the request that the first row needs anyway, so a contended row costs no extra trip.

## Figures

Three members and their clients shared four cores of a machine with a load of 130 to 200, in builds with assertions. Runs took **2 s**, so only large ratios mean anything. Three alternated, with the worst p99 shown; far ones are single. The new build also has
[leases](lock-leases.md), and half an hour of unrelated commits. "Far" adds 1 ms each way between the leader and each follower. The relay's timers made that a round trip of about 4.8 ms.

| Transactions a second (p99 in ms) | Before | After | Far, before | Far, after |
|---|--:|--:|--:|--:|
| 24 workers take 20 free rows each and update them; optimistic | 119, 122, 154 (3,129) | 390, 330, 318 (251) | 136 (4,191) | 304 (341) |
| The same by default | 138, 87, 101 (3,306) | 423, 406, 374 (121) | 92 (5,935) | 354 (118) |
| Workers that starved, in either mode | 12 to 16 | 0 | 16 | 0 |
| Three clients lock 12 rows and update them; optimistic | 332, 316, 416 (31) | 678, 556, 587 (14) | 95 (106) | 147 (47) |
| The same by default | 463, 388, 385 (22) | 560, 523, 482 (17) | 97 (103) | 138 (43) |
| `UPDATE` of 1,000 rows through the two slower members, ms | 101 to 201 | 24 to 32 | 4,800 | 25 to 27 |

One more run of the new build, with only one link slowed, had one worker starve.

A plain sale's plans are seen to have one row, and get no reader. In three alternating runs in the default mode it took 2.6, 2.4 and 2.4 ms of processor time before, and 2.3, 2.9 and 2.6 after. That noise could hide a cost of a tenth.
An optimistic one took 1.64, 1.66 and 1.70 before, and 1.76, 1.78 and 1.73 after: **2 to 8% more.** It takes no locks, and we did not separate these changes from the unrelated commits.
The bench's `first-free`, by default, took 3.7, 4.2 and 3.9 before, and 3.5, 3.8 and 3.7 after.

## What went wrong

- The first search asked the group about a row whose optimistic writer had been handed off on the same member. It was granted, and the grant waited for that commit. An old test caught it. Such rows are now dropped first.
- We meant to skip every row that had changed since the snapshot, until we read that [this had been a bug](bugs/skip-locked-skips-changed-rows.md). Only a commit that is not yet visible counts. We did not measure that rule by itself.
- At first a search within a `WITH`, or beside a `nextval`, still asked for every row that it skipped. A sale in one statement is just that.

## What is left

- A row that is locked and then written is asked for twice, though each time in a batch. If a `WITH` hands its locked rows to an `UPDATE` one by one, the second request is made for each row.
- The [statements that go row by row](../docs/known-defects.md#slowness).
- No comparison with quorum PostgreSQL was run.
