# The first-writer rule stopped at a size

**State:** mended

**Scripts:** `large-statement-overwrites-a-confirmed-sale` (K128), `sale-overwrites-a-very-large-load` (K129), `update-is-lost-once-the-lock-table-is-full` (K130).

**Found by:** an independent test of transactions and conflicts.

**How it showed.** One `UPDATE` of 10,000 seats overwrote confirmed sales. So did a transaction past 262,144 locks, and a small function overwrote a load of over 4 million claims.

**Cause.** Past 8,192 claims, and against a job that only lists its claims, the statement's question to its certifier is the only check from the start. It was left out for a whole transaction,
whose verdict was taken to be enough, and for a write whose lock the full table had refused, whose grant was trusted all the same.

**Fix.** Every write that is not optimistic takes its locks, and [none is ever refused](locks-stop-at-a-size.md). The question is left out only if the grant of that very key shows that there was no rival.

**Why random load missed it.** It never crossed a threshold. `replication.threshold_halvings` now lowers them all for tests.

**Test.** In `transactions::bulk`: `a_large_statement_overwrites_no_sale`, `a_sale_overwrites_no_row_of_a_load_that_reserves_its_table`, `a_transaction_with_very_many_locks_overwrites_no_sale`.

**Cost.** A lone large statement pays a round trip for each of its first 8,192 rows, as one in a transaction block did.
