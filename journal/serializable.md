# SERIALIZABLE across members

**The problem.** The level was refused for writers. That stopped DBOS and others that ask for it by default, and left a rule such as a train's capacity to locks or a common row.
It had to cost nothing for a group that does not use it.

**The decision.** Validate backward, in the certifier: a writer commits only if nothing that it has read has changed since its snapshot. `WriteSet::checks` already did that for a convoy's followers,
so no format, command or rule of the certifier changed. [The README beside the code](../crates/extension/src/capture/serializable/README.md) has the argument.

## Who leaves the marks

A count of one train's bookings must not lose to a booking on another train. So writers must name the trains that they touch, which costs a hash and a claim for each leading column of each index.

| Option | Why not |
|---|---|
| All writers mark. | The plain sale would pay, for a reader who may never come. |
| All writers mark a table once a SERIALIZABLE reader has asked for that in the log. | One such reader would slow every sale from then on. It also needs a rule for when that ends. |
| Check rows by their keys and whole tables by the table's key, as followers do, and use marks only for narrowed scans. | This was the first plan. Lower levels would fail some reads and not others, as the plan fell, so no promise could be made of it. A scan of a table with plain sales would never commit. And a job would have to reserve row keys, which would fail the `COMMIT` of a sale that holds its locks. |
| Run the scans again at the commit. | It leaves the time between that run and the log. |
| **Only SERIALIZABLE writers mark, and its readers check only marks.** | Chosen. It is PostgreSQL's own promise. A row's key is then just its longest prefix, so there is one rule, and no second search of the index. |

The code that finds the scans is shared with convoys and the lane. It now notes a scan before its first row and not after each, since a caught error about a row tells of that row.

## What else was weighed

- **PostgreSQL's own SSI on each member.** Appliers commit what it has watched, in other transactions, and it sees no other member.
- **Failing only a pivot, as SSI does.** That lets a writer with a stale read commit if nobody has read what it writes. It needs the reads of committed transactions in the history, and read-only ones in the log.
  So we fail more writers than PostgreSQL, and no reader.
- **Ranges.** `BETWEEN` reads the whole table. The cells of exclusion constraints could cover it, at dozens of claims for each row written.
- **A job's reads.** A reservation could hold checks without recording them, but that changes the checkpoint. They are claims from `FUTURE_RESERVED` instead. The price is that a
  SERIALIZABLE writer which is in flight when the job commits loses to it, if it wrote what the job had read.

## Found on the way

- `ATTACH PARTITION` and a new child did not claim the catalog's key, so a scan of the parent could miss their rows. They do now.
- `DROP INDEX CONCURRENTLY` waits for readers, but not for one that is handed off and not yet in the log. Its step that stops the entries claims that key too.
- PostgreSQL allows a change of level at any time if it sees no change, and it sees REPEATABLE READ for both.
- An independent test found that errors beneath a watched scan lost their fields, and could crash PostgreSQL if memory was out. Convoys and lanes had hidden that, by running again alone.
  The wrapper now owns nothing, and guards only its own work. It also found that a caught `ADD CHECK` tells of rows, and that a schema change which was rolled back made a reader a writer.
- A job first reserved the catalog's key too. A new partition of any table then waited for it, with that table locked against sales. It now reserves a key of each relation that it has used.
- A first version took `DECLARE` and `SET CONSTRAINTS` for schema changes, and counted their tables as read whole.

## How it was checked

- **PostgreSQL's own isolation specs** at this level, on three members: 33 specs and 402 permutations, of at most 40 each. Each ended as on PostgreSQL 15, or with the answers and rows of a serial run of
  those who committed. `multiple-row-versions` was too large for the time given, and the two that prepare transactions or notify were left out.
- **Its regression suite** on one member, with SERIALIZABLE as the default, differed from a run at REPEATABLE READ in no answer that the level could explain but the level's name.
- **`verify --workloads serializable`** found no cycle among 5,900 such transactions under nine faults. With its clients at REPEATABLE READ it found 144 in five seconds.

## What it costs

`scripts/run-workload URLS capacity-rule` counts the bookings of one of 1,000 trains, and then sells or refunds. Its control runs at REPEATABLE READ. These are the medians of three runs of 6 s,
on five members of five cores each, on one quiet machine. Retries are included. The goal was 0.7.

| Clients | REPEATABLE READ, a second | p99 | SERIALIZABLE, a second | p99 | Ratio |
|---|--:|--:|--:|--:|--:|
| 64 | 8,906 | 13.5 ms | 8,378 | 16.7 ms | 0.94 |
| 240 | 13,722 | 37.4 ms | 11,845 | 55.6 ms | 0.86 |
| 64, optimistic | 13,323 | 7.9 ms | 10,772 | 12.9 ms | 0.81 |

Each run at REPEATABLE READ found a train overfilled 190 to 1,046 times, and none at SERIALIZABLE did. Only the optimistic control can use a lane.
The plain sale was not measured beside the commit before. It pays a few branches for each statement and row.
