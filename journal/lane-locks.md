# READ COMMITTED and row locks in a lane

## The problem

The [lane](lane-executor.md) served only optimistic transactions. The default mode needs a barrier for each statement and a lock for each written row, and a lane may wait for neither.
[The gateway now does both](../crates/gateway/src/lane/README.md#locks).

## The choices

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Who waits for a lock | The gateway, which holds the statement's result back | In the lane, each statement would have to stop and start again |
| From when a claim counts | From the start, after asking whether that row has had a rival since | A position for each claim needs a log that can move to a row's newer version |
| Falling back with locks | The proxy declares them for the backend, and releases the old owner's | A backend that adopts the owner would need a second identity in every request |
| Who holds the tables | The lane | A list of each table's users in the replicator was begun, and dropped once the lane kept its locks |
| Confirming a commit's release | The manager's notes say how far it has certified | Asking it cost a round trip for each commit |

## Bugs on the way

- The deputy of a table lock forgot a lane as a user whenever that renewed its transaction, so a schema change passed an open sale. It also missed a backend that took a lane's transaction over.
- A backend takes over during its `BEGIN`, whose answer was not flushed while the next statement waited. The lane kept its table locks meanwhile, which hid a deadlock.
- `interlock verify` found a stale read in each of its first two runs. We suspected the shared barriers. Reading showed that an optimistic session which names READ COMMITTED kept one snapshot.
  Four runs since that was mended have passed, two of them with the same seeds.
- The catalog was checked against each statement's snapshot, not the transaction's first. Renaming a table, a schema or the label of a key between the two, or retyping the key, hid the first writer of a row, and both committed.

## Figures

Three members and 96 clients shared four cores of a busy machine. The build was `182905ce`, without link-time optimization. The yardstick's sale ran in three alternated rounds of 6 s.

| | Sales a second | Servers' µs for a sale |
|---|---|---|
| Default mode on backends | 2,292, 1,811, 1,652 | 1,514, 1,922, 2,078 |
| Default mode in a lane | 3,322, 3,931, 3,744 | 909, 801, 828 |
| `de37ec2` with its defaults | 4,161, 5,628, 3,623 | 839, 615, 952 |

So it costs about what the former default did, but does not yet sell as many. Enquiries by key rose from 26,300 and 25,100 a second to 60,600 and 56,700.

Each smaller step was switched off for two runs in the lane. Without shared barriers a sale cost 6 and 10% more. **Shared lock notes and the saved confirmation showed no gain.** They should go, unless a real network shows one.

Both are still there: those two runs were too noisy to decide, and they have not been repeated.

## What is left to gain

A profile of the default mode, with three members and 192 clients on five cores of a busy machine, took 660 µs a sale: the gateway 210, appliers 134, lanes 123, the replicator 82 and consensus 74.
That is six times the 107 µs that were computed as the floor of an optimistic sale, which has no barrier or lock. Nothing in it stands out.

- The gateway spends 32% in the kernel and 9% in the allocator. Its largest function of ours has 2%.
- Over half of a lane's time is PostgreSQL's own, mostly in searching, pruning and scanning.

So we changed nothing. The next step would be to run a statement's barrier beside its request for locks, where those locks cover all that it reads. That would save three waits in a sale, but no processor time.
