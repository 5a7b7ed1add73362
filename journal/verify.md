# How `interlock verify` knows what happened

**The problem.** To check a history one must know the order of each row's versions, and the fate of
transactions whose clients got no answer. The checker was written before there was a server, and reads
none of its internals: no positions, no log.

**Options.**

- *Append to lists*, as Jepsen's Elle does: any read shows the whole order. Rejected on paper. A read
  grows with the row's age, so rows must be retired after some dozens of writes, and a row that lives
  for a tenth of a second is never hot enough to exercise queues and convoys.
- *A bank with a constant total.* Rejected on paper: it cannot see stale reads or long forks.
- *Counters with receipts* (chosen). Each write inserts a row that says which version it made and whose
  it replaced. Reads stay small, rows live for the whole run, and receipts settle every doubt.

The receipts have no unique constraint but a random key. One on (cell, version) looks natural, and
would have turned a lost update into an ordinary conflict.

**One graph.** Instead of one rule for each anomaly, there is one graph of snapshots and commits, to
which the promises are added in turn; a cycle is named after the promise that closed it. The price is
that a single bug can show under several names.

**Our own client.** tokio-postgres sends a Sync after each statement, so it cannot make a pipeline that
is one transaction, and it hides how much of a reply arrived before the connection broke.

**Calibration against plain PostgreSQL 15**, one server, the same clients, 8 s each, with stand-ins for
the two `interlock` functions:

| Isolation | Transactions | Findings |
|---|---|---|
| REPEATABLE READ | 36,321 | none |
| READ COMMITTED | 23,548 | 417 fractured reads, 2 long forks, and 14 cycles through session or real-time order |

Checking either took 0.35 s in a debug build. A history takes about 800 bytes a transaction.

**Found on paper, while writing the checker.** Convoys as designed allow a long fork. The second
transaction of a convoy sees the first, but reads other rows from the convoy's snapshot. If a commit X
lands between that snapshot and the convoy's verdict, it has seen the first without X, while others see
X without the first. So the rush on the hot rows includes statements that write one row and read another.
