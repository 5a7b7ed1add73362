# A batch reserves its rows before it closes a table

## The problem

One transaction in 500 updates 200 busy rows, and then 2,000 quiet ones. After two losses it closed the busy table until its verdict.

We hoped that taking locks in batches had ended that. It cannot: the batch loses to any write that is under way when it takes its snapshot. With 24 clients, of whom each wants those rows one time in 20,
that is seven tries in ten, however fast it locks.

**[An earlier try](turns-for-a-shape.md#a-batch-still-closes-whole-tables) measured the wrong thing.** Every client of that workload soon comes to one of the batch's rows and waits, as on PostgreSQL. So their rate hardly shows whether the table is closed.
We added a bystander, which updates a row of the same table that no batch wants.

## Options

| Option | Verdict |
|---|---|
| Fence the rows | A locker gets a row, waits at the fence with it, and so stops the batch |
| Take places at the rows | Whole and optimistic writers pass a place |
| **Places, and then the fence** | Taken. Both exist already, and both are only advice |
| Start the `UPDATE` again in its backend, with its locks | Not built. It would move the transaction's start, so a mistake would be a wrong answer |

The first two were rejected by reading. The rows written so far are not enough, since the batch fails at its first busy row. So the backend also reports those that it has read ahead.

## What it gains

One debug build with a switch, in alternating runs of 7 s. Three members and the clients shared four cores of a machine whose load was over 100. Times are in ms.

| | Before | With rows reserved |
|---|---|---|
| **Default mode:** transactions a second | 1,391, 2,273, 2,336 | 2,638, 2,767, 2,654 |
| Their p99 | 179, 140, 130 | 118, 112, 119 |
| The bystander's longest wait | 2,019, 357, 340 | **29, 35, 38** |
| Its share of time in waits over 50 ms | 53%, 19%, 25% | none |
| **REPEATABLE READ:** transactions a second | 2,274, 2,589, 2,276 | 2,496, 2,501, 2,350 |
| Their p99 | 123, 100, 118 | 100, 105, 115 |
| The bystander's longest wait | 228, 218, 159 | **38, 32, 31** |
| Its share of time in waits over 50 ms | 11%, 14%, 13% | none |

It costs a batch that has lost one request for locks and two entries in the log. A transaction that commits pays one comparison.

## What still closes a table

- An optimistic batch, which works out no row's key before its commit.
- A batch of over 1,022 rows, which is what one request reserves, or one whose statement is not read ahead.
- One that its client tries again. The gateway does not know that it wants the same rows, and `SKIP LOCKED` would skip them meanwhile.
