# Busy rows beside an old snapshot, and data larger than memory

## The problem

Every long job holds a snapshot on all members, which keeps every later version of a row. Pages fill up, so nearly each version gets
an index entry of its own. With 1,000 seats, sales fell to 40% within a minute, and PostgreSQL's to two thirds. A sale walks those entries
four times: in its `SELECT`, in its `UPDATE`, in that update's unique check, and in every member's applier.

## Options

All but the last were weighed on paper.

| Option | Why not |
|---|---|
| Each applier remembers where it put a row | Batches go to any applier, and three of the four walks are the client's. |
| Remember which entries are dead to newer snapshots | Each step gets cheaper, but half an hour makes 36,000 steps a seat. |
| Scan the index backwards, since newer versions lie later | Only until a vacuum finds room in earlier pages. |
| **Hints in shared memory, followed inside the B-tree's methods** | Chosen (`busy_rows.rs`). A hint is checked against the row, so it needs no invalidation. |

A row gets a hint only once an applier has passed eight entries to find it, so rows that are seldom written push no busy one out. A hint
keeps three places, because the newest may be uncommitted or too new for the reader.

## Measured

`interlock bench old-snapshot --services 2 --clients 40`, with one member and a development build, on two cores of a busy machine. Rates mean
little there, so we counted the pages of `seat` that a sale visits. One run each; the last row's had shorter phases, so the columns go by sales.

| Thousands sold beside the snapshot, about | 0 | 0 to 70 | to 120 | to 170 | to 220 | to 250 |
|---|--:|--:|--:|--:|--:|--:|
| Without hints | 13 | 140 | 313 | 526 | 610 | 803 |
| Hints for index scans (`15b3dd8`) | 13 | 19 | 106 | 349 | 405 | 506 |
| For bitmap scans too (`3c5968f`) | 13 | 20 | 19 | 19 | 19 | 20 |

## What we got wrong

- **We took a search by a unique key to be always an index scan.** The second row shows hints failing after a minute or two, which no short test saw.
  We guessed that the grown table makes the planner expect several rows, and choose a bitmap scan. We did not catch that plan, but covering it ended the rise.
- A cursor that turned round was given the same place again, but the heap had moved that along the row's chain. A review found it.
- The executor's word that an update left a key unchanged overlooks triggers. So the unique check is skipped only if the hinted version is the one replaced.

## Data four times memory

[The figures](scenario-runs.md#data-larger-than-memory) are from one run of each variant, and the two runs of the defaults differ by a quarter. Twice the appliers,
batches four times as large and an eager background writer all fell within that, so none was kept. While a backlog is applied, half of
the member's cores are idle even with eight appliers. Larger buffers gave the best backlog, once, and deserve a second look.

We did not build merging or sorting. A batch of 1,024 sales among half a million pages almost never meets a cold page twice, so it would still
read a leaf and a heap page for each.

In memory, an applier's profile is flat. `_bt_compare` has 10% of it, the look-up of buffers about 8%, and all of the extension 13%. We changed nothing there.
