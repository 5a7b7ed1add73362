# The lane in the gateway

## The problem

A sale cost the servers 436 µs against a roofline of 107, mostly in switching among backends. A prototype with one shared backend for each loop took 192.
It bypassed the `Conversation`, and so had no errors, cancels, reruns or way back to an ordinary backend.

## The choices

These were weighed by reading. Only the chosen ones were built.

| Question | Chosen | Instead of | Why |
|---|---|---|---|
| What is a transaction in a lane? | A deferred `BEGIN` with a snapshot, a buffer and a history | A new kind of transaction, or a pretended backend | A deferred block already has no backend. Its status, Sync, `ROLLBACK` and idle timeout work as they are |
| Where does it enter? | Where it would queue for a backend | Before that | It has passed its barrier and got its turns or convoy by then |
| How does it commit? | The buffer becomes an ordinary hand-off | A path of its own | Outcomes, yielding and reruns exist once |
| How does it fall back? | Its history is sent as a part of the deferred `BEGIN` | Rewinding the tape | Those replies are unseen already, and an error among them already fails the block |
| Who releases snapshots? | Reference counts, looked over every 20 ms | A message for each transaction | No ending can forget to |
| How are statements batched? | The lane's task runs after the clients that woke it | A timer | It adds no wait |

## What failed

The first run of the sale passed its audit with no statement in a lane. Each lane was given only the settings of a session, which is not a whole state, and died at once.
Only the counters showed it.

With that mended, one of three members ran 2,566 statements in its lane for 1,305 commits, and 1,288 transactions fell back. A sale's third statement
uses `now()` or `RETURNING`, and the lane admitted neither. Six such runs were made. Five passed the audit, and **in one the audit had not ended when the run was stopped at 40 s.**
The machine was overloaded, and the cause was not found.

The differential fuzzer found no difference in 5,000 statements, but that member's lane ran only 14 of them.

## Making it whole

That first version was left off. Its lanes were outside the pool, nothing evicted their transactions, one idle snapshot kept all later ones, replies were matched by
their order, and no refusal was remembered. [The README](../crates/gateway/src/lane/README.md) has the present design. These choices too were made by argument.

| Question | Chosen | Instead of | Why |
|---|---|---|---|
| How is a transaction admitted? | A pass from its role's queue, until its first answer | A lease for the whole transaction | That would cap a loop at 48 transactions, and batches at four statements |
| How does a snapshot reach a backend? | With the transaction's first reply | Asking the lane at the fallback | It saves a round trip, and works while the lane is stuck |
| When is a lane evicted? | When a role is short, and the whole lane has been idle for a second | Like any lease | The pool takes old leases for slow ones, and would evict the backend that serves the most |
| What is remembered of refusals? | A debt for each first statement | A flag for each refused statement | The waste is in the statements before the refused one |
| Do simple queries enter? | From the second time that a text is seen | Always | Texts with their values written in would push all plans out. What that loses was not measured |
| Whom does an applier pre-empt? | Those that the lane names | All who were there at the time | Those would lose to changes of tables that they never used |

Three first guesses were replaced:

- **Snapshots were shared, and released every 20 ms.** With no table locks in the lane, sales failed while columns were added. Each transaction now has a number, under which the lane holds its locks, and its release leaves at once.
- **A pipeline outside a block fell back by starting again.** That would draw its sequence values twice. It is now taken over like a block, with a `SHOW` in place of the `BEGIN`.
- **The first transaction did not wait for its lane to start.** So whether a statement entered depended on a race, and so would a test.

The differential fuzzer found that a portal which had run to its end could not be executed again.

## What was measured

The yardstick, optimistic, for 5 s a run, before the lane ran PostgreSQL's whole executor. Three members and the driver shared four cores of a machine with a load of 130.
**By a mistake in the script, all clients went to one member.** Each row is one pair of runs, so it shows only large differences.

| Off → on | Commits a second | Servers, µs each | Of that, the gateway |
|---|--:|--:|--:|
| The sale, 96 clients | 1,343 → 4,032 | 1,373 → 394 | 183 → 96 |
| One hot row, a lone statement, 48 clients | 6,421 → 7,574 | 192 → 171 | 31 → 30 |
| One hot row, step by step | 458 → 600 | 2,395 → 2,120 | 347 → 294 |

Later runs of the sale with lanes took 405 to 590 µs.

**The gateway's profile is flat.** The kernel takes 40%, the allocator about 9%, copying and comparing 4%, and the clock 2%. No function of ours takes 3%.
A statement passes through the conversation once more than it must, and its reply is decoded twice. We estimate a tenth of the gateway's time for these and the allocations together,
or 2% of a sale. That was far below this machine's noise, so none of it was built.

**Idle connections.** 6,700 on the one busy loop cost the gateway nothing that showed: 103, 100 and 130 µs a sale without them, and 92, 127 and 112 with them.
Each took 7.5 kB, against 6.9 at `de37ec2`. A client's task was 5.8 kB, of which 2.7 was room for a commit. That is now allocated for each commit.
Since then each takes 6.4 kB. In one pair of runs of an optimized debug build, with clients on all three members, the group sold 4,679 a second without them and 4,701 with 20,100.

**Work that always falls back.** That build ran pgbench with a read, a savepoint and an update, for 3 s a run. Off and on, it made 1,356 and 1,332 commits a second, then 1,431 and 1,424, then 1,352 and 1,406.
Under 80 transactions of a run entered the lane.

## What was checked before it was turned on

| With lanes on | Result | Statements that ran in lanes |
|---|---|--:|
| The whole suite, with lanes for all modes | 2,106 of 2,109. One failure had another cause, and two tests expected a backend | Not counted. Most tests send a text once, and never enter |
| `verify`, optimistic, with faults and schema changes | First a false `40P01` for a schema change. With that mended, every promise was kept | Over 2,200 in one life of one member |
| 17 drivers under faults, with the lane's first executor | No wrong answer in 25,452 confirmed sales | 1,015 since the last restarts |
| 1,609 interleavings, optimistic | 14 differ from READ COMMITTED, all in programs that catch errors. The same 14 differ with lanes off | 1,421 |

One of those two tests waited for a rival to pre-empt an idle writer, which in a lane loses only at its `COMMIT`. It now begins on a backend. The other,
`sessions_that_sit_on_backends_cannot_keep_others_out`, counts backends in the default mode, and must change if that mode enters by default.

## What is left

- Transactions of the default mode enter only with `shared_lane = true`. A holder of a unique value that falls back can get a false `40P01`, and a double sale after a rename was found there late.
- A Parse by itself, a named portal, a `BEGIN` with modes and text that is not ASCII never enter. So lib/pq and tokio-postgres gain in a block only with prepared statements.
- A portal that has returned all its rows does not survive falling back.
- The conversation's own fuzzer does not model a lane.

The default mode was let in by default once [that deadlock](bugs/fallback-deadlocks-with-a-bulk-insert.md) and [a lane's wait for tables](lane-executor.md#staying-out-of-lock-queues) were gone.

That brought out a hang, in 4 of 30 runs of a test with a crowd. The first 64 transactions took all passes and waited for their new lane, whose request for a backend stood behind those who queued for passes.
We first blamed a full pool, and mended only that. A lane now goes ahead in the queue, and nobody waits for its start for over 2 s.
