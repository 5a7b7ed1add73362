# Large transactions and old snapshots

**The problem.** No transaction could pass 256 MB, so `pg_restore` of an ordinary dump failed. One that fitted was applied in
its turn: a `COPY` of 2 million rows stopped all sales for 4.6 s. Its claims also pushed everybody else's history out of the certifier. And a
transaction that ran for longer than that history reached could never commit.

A large transaction is now a [job](jobs.md), so members apply it beside the sales. Three questions remained. The rejected
options were weighed and not built. Figures from a quiet machine are in [docs/scenarios.md](../docs/scenarios.md).

## When its changes enter the log

| Option | Verdict |
|---|---|
| While it runs, as Galera's streaming does | Members would work alongside the origin, so loads would be faster. But savepoints, rollbacks and a client that idles all become the group's business, and its claims would turn away sales before it had asked to commit. |
| **From a file, after `COMMIT`** | Chosen. Until then it costs the group nothing. Two fragments are in flight at a time, so a sale is never far behind. |

The price is time: the origin writes the rows, rolls them back, and writes them again with everybody else. On a busy
machine, 5 million rows took 4.6 s to copy and 8.3 s to commit; with a primary key, 9.3 s and 16.8 s. The origin's first copy
stays until vacuum, so its table is up to twice as large as the others'. Inserting many rows at a time, and reclaiming that copy
before the replay, are the next things to try.

## Where millions of claims are checked

| Option | Verdict |
|---|---|
| In the certifier, as usual | Seconds of work in the one thread that every sale passes through, on every member. |
| Claim the table instead | A load into a table that is being sold from would always lose, and so would parallel loaders. |
| **Reserve them in the log, and let the origin check the past** | Chosen. The reservation settles the future, identically everywhere. The past no longer changes, so one member can check it at leisure, and abort the job. |

Reserved claims take 8 bytes each on every member, so they are bounded. Past 4 million, a job reserves its largest tables as a whole.
**That stops those tables' writers** until it commits: 12 s, on a busy machine, for 480,000 rows in a table with nine unique
indexes. It needs only the right to insert. Keeping such claims on disk behind a filter would remove the limit, and is not done.

## A snapshot older than the certifier's history

| Option | Verdict |
|---|---|
| Look at the rows again on the origin | It shows that a row is unchanged, but not that nobody has since relied on it, as a foreign key does. |
| Read the log back to the snapshot | The log may be trimmed, and has write sets but no verdicts. |
| **Keep on disk what the certifier forgets** | Chosen. It is written only while this member has so old a transaction, and holds just claims that committed. If a piece is missing the transaction gets `40001`, so losing it costs only time. |

The origin makes the certifier's check against that archive, and submits the write set with a newer snapshot. For an ordinary write set it
decides that beforehand. At first it also tried again after a verdict of "too old", but the transaction's advisory locks end with that verdict.
