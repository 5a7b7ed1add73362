# A `SELECT ... FOR UPDATE` that had waited charged twice, and held a seat that it did not return

**State:** mended

**Scripts:** `locking-select-makes-a-functions-writes-twice.py` (K143), `select-for-update-holds-a-row-that-it-did-not-return.py` (K144)

**Found by:** an independent review of the design, and an independent test of row locks.

**How it showed.** A function in a `VALUES` list, or within a stable one, wrote its ledger twice. `ORDER BY id LIMIT 1 FOR UPDATE` returned one free seat and held two, so the next buyer found none.
`FETCH ALL` from a locking cursor showed a row that was inserted after its `DECLARE`.

**Cause.** Such a query is run again, so that its transaction may write what the holder wrote. Whether that was harmless was judged by the functions that are compiled as the executor starts. And each run took locks of its own.

**Fix.** The first run is what PostgreSQL would have done, and is always good enough.

- It is watched. If it calls a volatile function, or any statement within it does more than read, there is no second run. Nor is there for a `FETCH`, or for a portal whose client has had a ReadyForQuery since its Bind.
- The second run takes no lock. It counts only if it wants no other row and returns as many.

**Test.** `transactions::reruns`, and `first_writer::a_locking_query_that_begins_its_transaction_later_shows_the_rows_of_that_moment`.

**Cost.** A query that would now pick other rows keeps its transaction's start. A write of the holder's row then gets `40001`, where it used to commit.

**Tried and failed.** On paper, giving the first run's rows back. A lock in the heap ends only with its subtransaction. And letting the second run add rows takes them out of order, which deadlocks sorted queries.

**Independent attack.** The fix let a second run skip a free seat, if a subquery or an aggregate kept the number of rows the same (`second-run-skips-a-free-seat.py`). Such a run now counts only if it has taken all that the first did.
The test is `transactions::reruns::a_subquery_that_skips_locked_rows_returns_the_one_that_it_holds`.
