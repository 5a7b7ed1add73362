# Lock batches, rebuilt

**The problem.** [The first batches](lock-batches.md) were left out of the merge: they rested on refused locks, and their requests spanned tables. So a statement of under about 10,000 rows paid a round trip for each.
An update of a few thousand busy seats always lost to some sale, and then had its table closed for two seconds at a time, which was too short for it.

| Option | Verdict |
|---|---|
| Owe locks from the 64th row on | No faster in a prototype, and a duplicate can get `40001` for `23505`. |
| The old reader, whose later locks ride on the first row's request | Not taken. Each request then has two kinds of lock, and every path that waits must know that. |
| **A reader with requests of its own, which wait for no holder** | Chosen. The path of one row only gains a look at the spare locks. It costs one more round trip at a row that is held. It replaces the batches by page. |
| Look at each plan when it starts, and exempt those of one row | Not taken. The reader steps in after a query's third request, so a sale pays for a counter and two lookups. |
| Several requests in flight | Not built. Only an owner's last requests are safe from folding, and a folded lock cannot be given back. |
| Draw numbers ahead | Not built. An insert that fails would leave a gap that PostgreSQL does not. Keeping `nextval` out of the child's projection would avoid that. |
| Owe locks across the queries of a loop | Not built. The loop can catch an error, or act, between two of them. Each insert also pays for a barrier. |
| Take no row locks in a table that is closed for the batch | Not built. A closing ends by the clock, and leaves slow users in. The locks now take a few requests. |
| Run a late update again in its backend, with its locks in hand | Not taken. Only the gateway knows whether the client has seen anything. |
| **Take places at the batch's rows for the gateway's rerun** | Chosen. The reader's queue is longer than a request, so that a loser can name up to 8,191 rows. |

A batch that has outlasted a closing goes without for 20 s, and not for good: one slow try on a busy machine would then starve it.

## Figures

**From a shared machine with a load of 170 to 200 on 32 cores, in builds with assertions.** Only large ratios mean anything. Three members on loopback, through a follower, in milliseconds with the commit. Old and new alternated three times.
The new build also had lanes on, and half an hour of unrelated commits.

| | Before | After |
|---|--:|--:|
| `INSERT` of 5,000 rows | 2,574, 1,595, 2,232 | 164, 280, 307 |
| `UPDATE` of them | 1,635, 1,508, 2,498 | 322, 479, 421 |
| `SELECT ... ORDER BY ... FOR UPDATE` | 2,200, 1,733, 2,238 | 203, 284, 241 |
| `DELETE` | 2,698, 1,853, 2,447 | 314, 374, 435 |
| Four inserts of 5,000, against the optimistic mode | 17, 26, 15 times | 1.4, 2.9, 1.9 times |
| One insert of 20,000, likewise | 13, 15, 17 times | 1.5, 2.7, 4.1 times |
| `UPDATE` of 5,000 of 100,000 seats, while eight buyers aim at those very seats | Canceled at 10 s, 4,999, 7,181 | 692, 945, 553 |
| The slowest sale of any other seat meanwhile | 2,076, 2,052, 2,052 | 152, 95, 69 |
| The same in the second before | 118, 80, 127 | 109, 106, 69 |

One run with 500,000 seats: a hundred inserts took 24.7 s against 12.4 s optimistically, and one insert 21.9 s against 8.4 s. The update of 1% took 0.6 s, and the slowest other sale 89 ms, against 90 before it.
The script that found the stops passes: with its member 1 ms away, the batch took 1.0 s, and no sale stopped.

**The load misses its goal of 1.5 times: it takes 2.0 to 2.6.** Round trips are no longer the cause. The lock manager spent several microseconds on each lock in this build, mostly in hash tables, and the backend waits meanwhile.
No release build was measured. Neither was the plain sale, of which a test only counts the requests, nor the places apart from the batches.

## What went wrong

- A `DELETE` still went row by row after a committed `SELECT ... FOR UPDATE`. Its rows bore the mark of a hand-off, which the reader took for a holder's. Only an optimistic transaction needs to ask about that.
- The old reader caught an error about a value even if an index had a page locked. That is now thrown at once.

## Checks

Forty-one statements of many kinds gave the same rows, errors and tables as in the optimistic mode, whose writes have no reader. Concurrent buyers of blocks of seats sold some 12,000, each once, with `interlock.locking` off and on.
No history was recorded under faults.

## An independent attack

It found these, none of which the checks above had.

| Find | What the argument had missed |
|---|---|
| [Wrong rows, and a deadlock](bugs/select-reads-ahead-beneath-a-write.md) | A write also acts between the rows of another node's reader. |
| [`XX000` for an ordered aggregate](bugs/ordered-aggregate-fails-a-batch.md) | Not every child of an expression is one. |
| [A rerun waits 2 s for places](bugs/rerun-waits-long-for-places.md) | The holder may be idle, and the rerun may not want its row. |
| [A later row's error comes first](bugs/later-rows-error-comes-first.md) | Built-in functions complain of their arguments in more classes than 21 and 22. |

## What is left

- The statements that [go one by one](../crates/extension/src/locks/README.md#batches), and the checks of foreign keys.
- `SKIP LOCKED` gets its free rows in batches, but still [asks for each that it skips](bugs/skip-locked-asks-for-each-row.md).
- A write whose input locks rows as it goes pays two round trips for each.
