# A large or slow whole transaction passes a holder that rolls back

**State:** mended

**Found by** an independent tester of whole transactions.

**How it shows.** All settings are the defaults, and nothing fails. One client locks a row with `FOR UPDATE`, takes the next ticket number through a second connection, and rolls the first back.
Meanwhile another calls a function that updates that row as its mutex, and reads the next number. Both get the same number. On PostgreSQL the function would wait, and so it does here if its `COMMIT` is sent apart.
The former default sold the number twice too.

**Cause.** A whole transaction takes no locks for its writes. It yields to those who hold a row when it commits, and this holder has gone by then, leaving no claim in the log.

**Tried.** [The screen keeps the dates of releases](../yielding.md), which is for the usual case. That leaves a transaction of 2,048 rows or more, a job, and one that commits over 5 s after the release.

**Fix.** [It commits only if the screen or the log vouches for it](../yielding.md#a-holder-that-has-gone), and is otherwise run again with its locks.

**Tests.** `transactions::gone_holders`.
