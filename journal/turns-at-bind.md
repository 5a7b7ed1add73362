# Taking a turn at Bind

## The problem

Inside a block, `Parse` takes the snapshot, so a transaction queued for its turn there. pgbench prepares a statement when a client first
comes to it, and its thread serves no other client until the answer comes. Those others got their turns and let them expire, at 40 to 320 ms each.

The workload has 24 clients that read one row by one of six statements and then update it, at REPEATABLE READ, with one thread for each member.
Its control has a thread for each client, and so is bound only by one commit in each round.

## Options

Only the last was built here.

| Option | Verdict |
|---|---|
| Take no turn | An earlier trial made 8 a second into 1,022. But a driver that sends every `Parse` by itself would never get a turn. |
| The stand-in of `postponing.rs` | It is built around an error that is still to be told. |
| Prepare apart from the transaction always | Each such transaction would pay a `BEGIN` and a `ROLLBACK`, and differ from PostgreSQL in when its snapshot is taken. It would let a bound value predict a row whose statement alone does not. |
| Do so only where it would have queued | Chosen. `spare.rs` already rolls such a transaction back and begins it again, and the conversation's fuzzer covers that. |

## Results

Transactions a second (p99 in ms), in alternating runs of 3 s. The optimized debug build, with three members and the clients on four cores of a busy machine.

| | One thread | Control |
|---|---|---|
| Before | 5 (4,922), 4 (4,126), 5 (3,894) | 222 (155), 120 (335), 258 (128) |
| After | 280 (155), 267 (135), 280 (110) | 311 (108), 291 (109), 312 (113) |

Before, 10 to 13 clients finished nothing, and after, none. The later build also had [convoys by unique keys](convoys-by-unique-keys.md),
which interactive transactions never use. A sale on a member with no hot row pays one store and one test of a flag; that was not measured.

## Not done

A lone `Parse` whose statement predicts no hot row still takes the snapshot, so its `Bind` gets no turn until the connection has lost.
One whose `Sync` or `Flush` has not yet arrived still queues.
