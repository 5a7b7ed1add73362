# Where the documents contradicted each other

A review of `b3742c03` listed 19 such places. Each was settled at `101aaba1`, and the side that was wrong has been rewritten. "Run" is on a group of three, and "gone" says that a fix had already removed one side.

| | Subject | What is true | By |
|---|---|---|---|
| 1 | A rival at `COMMIT` | It can still fail a default `COMMIT`, as by a deferred trigger. Promise 2 now points to the open bugs. | The record at `416475a6` |
| 2 | The causes of a failed `COMMIT` | The guide's list lacked `yield_to_locks = off` and the open bugs. Unrelated schema changes now wait. | The changelog and the known issues |
| 3 | Wrong answers | Open bugs break promise 8. D4 is marked so. | The known issues |
| 4 | The slowest member | Table locks and jobs wait for it, for a while. D52 is marked as broken. | The READMEs of locks and jobs |
| 5 | The outcome of a voided commit | `aborted`, but `unknown` after an order | `Certifier::void` |
| 6 | Whether `committed` is final | Not after an order that gives up commits. D17 is marked as broken. | The same |
| 7 | Locks on serial keys | They are locked. An insert of the same number on another member waited. | Run |
| 8 | A lagging member's locks | Row locks go at once, and the others when they are wanted. | `Proxy::give_up_row_locks` and its caller |
| 9 | An idle holder of a row | A default one was waited for, and committed. An optimistic one got `40001`. | Run |
| 10 | Whether a suspect votes | It does when all members do. | The exceptions to promise 6 |
| 11 | A short group after a power cut | It waits, unless it has three or more and was whole before one was removed. | The operator's guide |
| 12 | Stored transaction ids | Only a transaction that writes is refused one. The next can store it. | [The open bug](bugs/local-numbers-pass-for-the-groups.md) |
| 13 | What a read sees by default | Every acknowledged commit: 48 of 48 reads did, behind a slow link. | Run |
| 14 | Locks of optimistic transactions | Only their writes take none. `FOR UPDATE` waited. | Run |
| 15 | An optimistic snapshot after a lock | It saw the holder's write if an advisory or a table lock was its first statement. After a query, or with a row's lock, it did not, and got `40001` by its `COMMIT`. Neither side was exact. | Run, nine cases |
| 16 | A backend that holds up one member | That member restarts its PostgreSQL after two minutes. | `postgres/hangs.rs` |
| 17 | Old data | It opens in place from format 5 on. The guide now leads to the changelog's steps. | The names of `operations::upgrades` |
| 18 | Who can break a constraint | A table's owner can. | The known issues |
| 19 | The list of promises | It had 85. It now has [all 206](../docs/promises.md), and marks those that became weaker. | |
