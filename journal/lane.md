# The shared lane

## The problem

A sale cost 436 µs of the servers' time, against a computed floor of 107. Its four statements cost 59 µs in one warm
process and 214 in the pool. A prototype that ran them all in one backend for each loop, and buffered the writes, took the sale
to 192 µs. Buffered writes alone gained 15%. That prototype had no errors, rights, schema changes or way to fall back.

## What is built

[The half inside PostgreSQL](../crates/extension/src/lane/README.md), for optimistic transactions, and [the gateway's](lane-in-the-gateway.md).
It takes reads, writes of one row, `RETURNING`, constant defaults, `now()`, checks and secondary unique keys. The choices below were made by argument; the others were not built.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| How a backend becomes a lane | A field of the call that adopts a session; the lane then reads its own socket | A SQL function for each batch needs a migration and a new format |
| Table locks | A subtransaction for each statement, rolled back | The prototype kept executors and locks for good, which blocks every schema change. One subtransaction for a batch is the first thing to try for speed |
| Plans | PostgreSQL's plan cache, and our kept executors | Plans of the lane's own would need their own invalidation |
| Where the buffer lives | With the gateway; the lane gets back what it needs with each statement | In the lane, `COMMIT` would need a round trip to it |
| A fallback's snapshot | Serialized and restored, as for a parallel worker | `pg_export_snapshot` writes a file, and holds the snapshot until the lane ends |
| Duplicates | A search under the snapshot, and one of the newest versions | The second alone can miss a row that an applier is replacing |
| A schema change | Any, after the snapshot, makes the transaction fall back | Table by table would copy the ordinary path's rules |

## What it gains

The yardstick's sale, optimistic, with 96 clients, for 6 s a run, on and off in turn. Three members of one loop each and the driver shared four cores of
a busy machine, with data in memory and no link-time optimization. So compare only within a row. Every run passed the check, and at most ten sales fell back.

| Off → on | Servers, µs a sale | Of that, backends | Sales a second |
|---|--:|--:|--:|
| Round 1 | 977 → 531 | 455 → 136 | 3,602 → 6,045 |
| Round 2 | 1,221 → 577 | 591 → 148 | 2,808 → 5,553 |
| Round 3 | 1,211 → 627 | 566 → 161 | 2,824 → 4,966 |

That is 46 to 53% less, where the prototype saved 61%. Backends fell to 25 to 30% of their time, and the prototype's to 15%. The parts were not measured by themselves.

## What failed

The first nine tests passed with all three of these. The counters of a real run showed each.

- **Every second sale missed the lane.** After a buffer's `COMMIT` the session stayed in a block, so a lone statement after it would not have committed. A test now looks at ReadyForQuery.
- **One lane answered only with errors.** Requests that came with the opening call lay in PostgreSQL's input buffer, and the lane read only its socket.
  Replies are matched by their order, so a lost request could have given one client another's rows. It may also be the audit that once hung. Replies should carry their request's number.
- **Members without statistics admitted nothing,** since they planned a bitmap scan. A lane now plans none.

## What was left

[The second lane](lane-executor.md) took this up.

- Measuring it on a quiet machine, and what it costs work that always falls back. Running it under faults, and with the drivers and the regression suite.
- Fuzzing it in earnest. Two runs of 8,000 statements differed from plain PostgreSQL in nothing, but the lane answered only 53 and turned away 819.
- A lane's subtransactions run out after 2³² statements, and nothing replaces it before. `pg_stat_statements`, and a `statement_timeout` under 20 ms, miss its statements.
- Admission is decided anew for each run, and the functions of types are looked up anew. Both could be kept with the plan.
- Falling back on a buffer miss. Today only the limit of 20 ms bounds a statement, even one that scans a table.
- Only the lane's plan is examined for a user's functions, and not what planning evaluates on its way, such as an index's expression.
- Foreign keys, identity keys, `FOR UPDATE`, several rows, and own writes by key.
- The default mode: a snapshot for each statement, and a reply that names the keys to lock.
