# Rivals that still failed a `COMMIT`

## The problem

knex and Lucid [take a failed `COMMIT` for a success](bugs/knex-confirms-a-lost-commit.md), so in the default mode a rival must make a transaction wait, or fail one of its statements.
[Four ways around that](right-by-default.md#rivals-that-still-failed-a-commit) were known. We wrote eleven stories, `transactions::commits`, and told each to a plain PostgreSQL and to a group. The group failed nine.

A `COMMIT` is safe if two things hold for each claim by the end of its statement: a lock covers it, and no rival has committed between its position and that lock's grant. Every failure lacked one of them.

| Story | What it lacked |
|---|---|
| A number from a sequence, and the same one inserted by hand | The drawn one took no lock. Whichever committed second lost. |
| A load's values and parents past 8,192 rows | No lock. |
| A bulk delete and a new reference, or a bulk update and an insert of its new value | The lock on all rows keeps out neither. Such a statement yielded to nobody, so here **the sale** lost. |
| A load of ranges, or into a table without a key | The cut made wider or earlier claims than were locked. It lost to writes that did not even clash. |
| Any write after a bulk statement | Its claims share an earlier position, and only written rows were checked from there. |
| A deferred foreign key at REPEATABLE READ | Its claim was from the snapshot, long before its grant. |

## Bulk statements

| Option | Verdict |
|---|---|
| Go on row by row | Exactly PostgreSQL's waits. But 500 rows took 13 s through a member that was 10 ms away. |
| One lock on all of a table's values and references | It stops that table's sales for the whole load, and two loads deadlock. |
| Only ask the certifier as the statement ends | Leaves the time from there to the `COMMIT`. |
| **Write first, lock 1,024 at a time, and then ask the certifier** | Taken. Rows cannot be [fetched ahead](bugs/rows-fetched-ahead.md), but their locks can come behind. |

The price is the error's code: a rival that gets in between a write and its lock gives the statement `40001`, where PostgreSQL's has `23505` or `23503`. `COPY` has its batches beforehand, and so waits as PostgreSQL does.
Deferred foreign keys lock row by row however many they are, since no statement is left to fail.

A waiter for a table's rows used to keep the row that its request had got first. So the table's holder could neither ask for that row nor yield to it. We meant to add a lock mode for removals that such a waiter
is not in the way of. Having the waiter give its row back was three lines, and made the exception from yielding needless too.

**Past 131,072 locks a transaction still stops locking.** The manager keeps locks in memory, and a rival cannot be told from a bystander without the keys. So one of three things must give: the load is refused, it
stops its table's sales, or it can lose its own `COMMIT` to a rival for one of the further rows. We chose the last. It yields, so it fails nobody else's, and `LOCK TABLE` gives a program the second.
That number is half an owner's share, so that its later statements still get locks. Four such loads would fill a member's share, so smaller transactions got a reserve.

## Drawn numbers

They are locked like any value. A statement's first row waits before its write, so a single insert gets PostgreSQL's `23505`. Its later rows, if they need no other lock, go in batches: a request for each
would also end the sequence's batch each time. **Not done:** granting that lock with the draw, which the same member answers. It would save the round trip that this adds to an insert with a serial key.

## Deferred foreign keys

The bug's entry proposed to claim a reference from its grant, as READ COMMITTED does. That needs a position for each claim, which is bounded. Claiming it from the cut needs none:
the heap still holds the parent `FOR KEY SHARE`, so no applier has removed it. That also serves READ COMMITTED past 8,192 parents.

## Deferred triggers

Ann inserts a booking. Bob commits a change to the train's row. Ann sends `COMMIT`, and only now does her deferred trigger write that row. PostgreSQL commits both. **Promise 2 leaves no answer but to fail her `COMMIT`:**

- They are concurrent and write one row, and Bob has been acknowledged.
- No statement of hers is left. Which row the trigger writes is known only by running it, and to run it sooner changes what it sees.
- She cannot count as having begun later, or be run again, since her client has seen answers and may have acted on them.

An independent check confirmed this, and saw PostgreSQL fail the same `COMMIT` at REPEATABLE READ. A program can send `SET CONSTRAINTS ALL IMMEDIATE` before its `COMMIT`, and then gets the error there.

**We wrongly took the same for granted if Bob only locked the row,** and that check refuted it: promise 2 does not ask for it. The log does not tell a lock from a write, and a second claim for every write would tax every sale.
So a deferred trigger claims its row from the grant, and finds earlier writers by the version's `xmin`, which is read past freezing. Only an update that changes nothing leaves no version. That one now makes a second claim, and the
trigger claims the same key from its start. Ordinary statements are still judged by the certifier alone.

## What it costs

An insert whose only key is serial takes one more round trip, and a bulk statement one for each 1,024 further locks. We tried to measure the processor time of three members, in the development build, with old and new taking turns.
The machine was so busy that the old build's own runs differ twofold, so **this shows nothing about the cost,** and certainly no gain.

| | Before, s | After, s |
|---|--:|--:|
| 500 transactions of one insert with a serial key | 5.9 / 2.8 / 4.7 | 3.5 / 3.0 / 3.3 |
| `COPY` of 100,000 keys | 5.4 / 2.3 / 6.5 | 3.0 / 2.8 / 3.4 |

## A delete that a grant did not show

`no_rival_fails_a_commit` failed once in some 25 runs, on the table with a unique column and no primary key. Two statements on one of three such rows made six runs of six fail within 35 s.
Each time a delete had been certified, and not yet applied, when an insert of that value got its lock. The grant names the last commit that claimed the value, and a delete claimed only its row. So an update of the new row
trusted the grant and asked nothing, and its claim on the row lost at `COMMIT`. We first guessed at a lock that was missing, since we believed that a unique value's grant names the manager's newest position.

Making it do so would have every insert wait for all that is certified. Instead such a row now shares each unique value that it gives up, and the same six runs passed. A table with a primary key pays nothing.
Deferrable constraints, and values whose equality we do not know, are left out and were not tried.
