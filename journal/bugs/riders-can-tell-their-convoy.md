# Sales in a convoy got one another's state, and deadlocked others

**State:** mended

**Scripts:** `history-trigger-takes-another-clients-sale-for-its-own.py` (K173), `deferred-audit-trigger-stores-the-gateways-statement.py` (K140), `convoy-deadlocks-sales-that-lock-in-one-order.py` (K141)

**Found by:** an independent review of the design, and a test of sales that arrive whole.

**How it showed.** On a hot row, `age(xmin)` was 0 for another client's write, and a deferred trigger's `current_query()` was `SELECT interlock.board($1)`. Sales that all locked in one order got `40P01`.

**Cause.** A short list named the built-in functions that keep a sale out of convoys. And a follower did not wait in the group's lock table, but did in PostgreSQL's, with its predecessors' locks.

**Fix.** [Only optimistic transactions ride](whole-transaction-passes-a-lock.md), so the scripts meet no convoy. For those that do:

- Every built-in function that PostgreSQL keeps from parallel workers makes its caller run alone, but for two that are named. So does `statement_timestamp()`.
- A follower's wait in PostgreSQL ends after 1 ms, and it runs alone. The group's search for deadlocks leaves out waits for rows there that are younger than 100 ms.

**Test.** `transactions::hot_rows::a_rider_that_could_tell_that_it_shares_a_transaction_runs_alone` and `a_follower_waits_for_no_writer_on_its_member`.

**Cost.** Sales that call such a function take a hot row one at a time.

**Tried and failed.** On paper, giving each rider's text and time back to its deferred triggers. That mends two functions, and not the kind.
