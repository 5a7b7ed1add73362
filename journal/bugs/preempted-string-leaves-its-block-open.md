# A query string that was pre-empted just before its `COMMIT` left its block open

**State:** mended

**Scripts:** none

**Found by** recorded runs with faults at `a630f14d`, once in 28 runs (seed 8, optimistic).

**How it showed.** All statements of `BEGIN; ...; COMMIT` but the last were answered. Then came `40001`, and the session stayed in a failed block. Nothing was committed, but the client took that for a failed `COMMIT`, which ends its transaction (D88).

**Cause.** The pre-emption's signal came after the last statement's last look for interrupts. PostgreSQL served it before the `COMMIT` began. The gateway serves a lost transaction's `COMMIT` by itself, but could find it
only behind housekeeping. The string was not run again unseen because it had a `ROLLBACK TO`, whose tag ends a unit.

**On PostgreSQL 15** a cancel at that instant gives `57014` and a failed block too. But there the client has asked for it, and no `40001` comes between statements.

**Fix.** The gateway steps over as many statements as have been answered (`sql::ending_after`). If a `COMMIT` is next, that fails and ends the block. A `ROLLBACK` that ends the string succeeds. Neither runs anything behind it,
so a wrong bound could not turn a literal into SQL.

**What remains.** The old answer, if the bounds are not sure: behind `CREATE` with `RULE` or `ATOMIC`, or if they depend on `standard_conforming_strings`.

**Test.** `transactions::cancels::a_string_that_is_preempted_just_before_its_ending_leaves_no_block_open`. A function in C holds the backend at that instant until the signal has come.

**Cost.** None.
