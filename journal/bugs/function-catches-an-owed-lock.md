# A function catches the error of a lock that its statement owes

**State:** mended

**Scripts:** `check-catches-its-callers-lock-timeout.py`, `load-with-a-function-crawls.py`, `insert-without-a-rival-misses-a-holder.py`

**Found by** an independent test of [an earlier mend](locks-stop-at-a-size.md).

**How it showed.** A `CHECK`'s function caught the `lock_timeout` of an earlier row, and returned its fallback. And 2,000 rows through an inlined function took 25 s, against 0.11 s.

**Cause.** Owed locks were waited for when the next query began, which could be within an `EXCEPTION` block. The first mend looked for functions in the plan. That missed constraints and triggers, and counted harmless functions.

**Fix.** Debts are settled before an `EXCEPTION` block begins, and a transaction that has run another interpreter owes nothing. They are also settled before a query's snapshot is fixed, which then moves where it used to give `40001`.

**Test.** `transactions::bulk::a_constraint_or_a_trigger_does_not_catch_its_statements_lock_timeout`.

**Cost.** A load that enters such a block for each row pays a round trip for each.

**Independent attack.** The rule that this replaced had also kept functions from acting while locks were owed. A later row's `dblink`, `setval` or `pg_advisory_unlock` now ran before the wait, and a backend's first call
of PL/Python caught its error. Each of those now settles the debts first. `nothing_that_outlasts_a_rollback_is_done_while_a_lock_is_owed` has two of them. The finder's scripts pass, but for that of `dblink`, which expects no charge at all: the insert now loses before it acts, is run again unseen with new numbers, and charges once for the sale that it stores.

That mend forbade debts after any volatile function in C, so one `uuid_generate_v4()` in a trigger made its transaction's loads 20 times slower. Only code that may act outside does so now. No test asserts that speed.
