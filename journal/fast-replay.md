# A faster load, and a faster large DELETE

## The problem

With nothing else running, a `COPY` took 2.7 to 2.9 times as long as on PostgreSQL with synchronous standbys, and a `DELETE` of a million rows 6.4 to 6.9 times.
We wanted two and four. The origin runs the statement, encodes the rows, rolls back and vacuums. Then the claims go through the log, and every member replays.
[An earlier profile](pacing-jobs.md#with-no-sales) had looked flat. It was flat by function, but not by purpose: about half of each replay was spent in the B-tree.

## Overlapping the phases

We expected to need this, and built none of it. The client is answered when its own member has the rows. That member cannot replay before it has rolled back, since its
first copy holds the same rows and keys. So statement, encoding, vacuum and replay follow one another there, whatever the other members do meanwhile.

| Option | Verdict |
|---|---|
| The others replay while the origin runs | It gains nothing unless the origin also keeps its transaction. Together they are a second way to commit, with [savepoints in the log](large-transactions.md#when-its-changes-enter-the-log). |
| The others replay during the origin's vacuum | At most a twentieth, and the reservation would last longer. |
| Several backends replay one job | They would have to commit as one, or a snapshot could see half of the job. |
| Changes are sent before the claims are checked | A job that is going to lose would miss a row in its replay, which must never happen. |
| **Claims that are only listed follow the changes** | Chosen. Nothing needs them before the commit, and the workers are the bottleneck by then. |

## Doing less for each row

Seconds of CPU in one worker, from `perf`, on a busy machine. Three million rows were loaded, and a million deleted.

| | Load | Delete |
|---|--:|--:|
| Before | 3.6 | 1.8 |
| Entries are appended to a leaf; rows are sought behind the last | 2.2 | 0.9 |
| No slot is allocated for a row; a row that nobody holds is not read twice | 1.4 | 0.5 |

**Appending to a leaf.** PostgreSQL inserts each entry with a lock, a binary search and a WAL record of its own. A worker now locks the leaf once, adds entries for as long as each sorts
after the leaf's last and within its high key, and logs them together. The entry that does not fit goes the usual way, so PostgreSQL does every split. The generic WAL interface
works on a copy of the page, so we need no critical section and no code for recovery. After three short appends, the rest of a run of 1,024 rows goes one by one, and so
**a load with scattered keys gains nothing from this.** Building the index afterwards was no option: the table may be in use.

A review loaded twelve B-trees (descending, with nulls, ICU collations, arrays and compressed keys) beside single inserts, scans and vacuums, while a member was killed and wiped. `amcheck` found nothing.
Still, this is the one place where we write an index page ourselves, so `interlock.append_to_leaves` turns it off on any member.

**Seeking behind the last row.** A job lists its rows in the order in which they lie on its origin, and members store them in much the same order. So the worker tries the next eight slots
of the page before the index. We had planned to walk the index in order, but that needs keys that ascend, and this does not. Misses double the number of rows that skip the attempt, up to 64.

**On the origin,** encoding keeps a page pinned from one row to the next, and writes single bytes without `memcpy`. A row's reference key is now its row key with some bits flipped,
where it was a second hash.

## The result

On a quiet machine, a `DELETE` went from 7.1 times PostgreSQL's duration to 3.4, and a `COPY` from 3.1 to 2.3, or from 2.8 to 2.5 with scattered keys. [The figures](../docs/scenarios.md#with-a-faster-replay).
**So a load still misses its target.** Two thirds of its time now pass before the hand-off, in the client's own statement and the encoding. The first two options below might together
just reach it for ordered keys. With scattered keys both copies pay for every index entry, and only keeping the origin's transaction would help.

Beside sales the large `COPY` took less than half as long as in our last such run, and the sales' p99 was 377 ms where it had been 33. The runs differ in rate, machine and checkpoints too, so that proves
nothing, but it fits a suspicion: the throttle shares out *time*, and a worker now writes up to twice as many rows in the same time. Its start, its floor and its slope were chosen for the old worker.
The next experiment is to run both builds in turns at one rate, and then to halve those three. We did not change them unmeasured.
[What we then found](pacing-jobs.md#what-checkpoints-had-been-doing-for-us) was in the write-back, and the throttle is as it was.

## Not done

| Option | What it might save | Why not |
|---|---|---|
| A cheaper hash than BLAKE3 for claims | 0.1 µs for each row: a twentieth of either | Keys [could then be aimed](holding-up-appliers.md) at another role's table. |
| Capturing in the heap's methods, and not by a trigger, which fetches each row again | About a twentieth of a load, and a tenth of a delete | It changes when every write is noted, and the checks at a cut rest on that. |
| Deleting a page's rows under one lock | About a sixth of a delete | It would be our own `heap_delete`, with visibility maps, TOAST and multixacts. |
