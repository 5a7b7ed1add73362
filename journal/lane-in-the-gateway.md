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

## What is missing

That is why `clients.shared_lane` is off.

- A lane's backend is outside the pool. It counts towards no limit or role's share, and its transactions do not wait while too many commits are in flight.
- A transaction that falls back while the pool is full queues again, in the middle of its block.
- Nothing evicts an idle transaction in a lane, and its snapshot keeps all the lane's later ones.
- A lane whose backend dies costs each of its open blocks a `40001`, which is not always counted.
- The replies of statements that are run again are not compared with the first ones. A conflict that the ordinary path reports at `COMMIT` can come at the statement that falls back.
- An unnamed statement that ran in a lane has no description, so a later Bind of it is not held to its first result type.
- After falling back, the unnamed portal exists even if the client had closed it.
- A refusal is not remembered, so a statement that never fits asks the lane each time.
- Simple queries, named portals, a Parse by itself, and the default mode never enter.
- The conversation's fuzzer does not model a lane, and the manual does not mention it.
