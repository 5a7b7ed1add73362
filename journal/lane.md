# The shared lane

## The problem

A sale cost 436 µs of the servers' time, against a computed floor of 107. Its four statements cost 59 µs in one warm
process and 214 in the pool. A prototype that ran them all in one backend for each loop, and buffered the writes, took the sale
to 192 µs. Buffered writes alone gained 15%. That prototype had no errors, rights, schema changes or way to fall back.

## What is built

[The half inside PostgreSQL](../crates/extension/src/lane/README.md), for optimistic transactions, and its messages.
**Its gain has not been measured.** The choices below were made by argument, and the figures above are the prototype's.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| How a backend becomes a lane | A field of the call that adopts a session; the lane then reads its own socket | A SQL function for each batch needs a migration and a new format |
| Table locks | A subtransaction for each statement, rolled back | The prototype kept executors and locks for good, which blocks every schema change. One subtransaction for a batch is the first thing to try for speed |
| Plans | PostgreSQL's plan cache, and our kept executors | Plans of the lane's own would need their own invalidation |
| Where the buffer lives | With the gateway; the lane gets back what it needs with each statement | In the lane, `COMMIT` would need a round trip to it |
| A fallback's snapshot | Serialized and restored, as for a parallel worker | `pg_export_snapshot` writes a file, and holds the snapshot until the lane ends |
| Duplicates | A search under the snapshot, and one of the newest versions | The second alone can miss a row that an applier is replacing |
| A schema change | Any, after the snapshot, makes the transaction fall back | Table by table would copy the ordinary path's rules |

## What is left

- Measuring it, fuzzing it against the ordinary path, and running it under faults.
- Admission is decided anew for each run, and the functions of types are looked up anew. Both could be kept with the plan.
- Falling back on a buffer miss. Today only the limit of 20 ms bounds a statement, even one that scans a table.
- Only the lane's plan is examined for a user's functions, and not what planning evaluates on its way, such as an index's expression.
- `RETURNING`, checks, foreign keys, identity keys, defaults such as `now()`, `FOR UPDATE`, several rows, and own writes by key.
- The default mode: a snapshot for each statement, and a reply that names the keys to lock.
