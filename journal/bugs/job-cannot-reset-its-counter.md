# A job could not reset its own counter beside sales

**State:** mended

**Scripts:** `job-cannot-reset-its-own-counter.py`

**Found by** an independent test of [the fix that caused it](old-maximum-sets-back-an-untied-sequence.md).

**How it showed.** At REPEATABLE READ, `SELECT bill(id) FROM orders` got `40001` at every retry if `bill` reset a sequence and `orders` was busy.

**Cause.** Every table of the calling statement was taken for a source of the value.

**Fix.** None is, for a `setval` to a literal or a `RESTART` at the sequence's start (`sequences/going_back.rs`). The other signs that a table and a sequence belong together still count.

**Rejected.** Leaving out the calling statement would let `SELECT repair(max(n)) FROM ticket` sell numbers again. So would trusting every constant, since the planner makes constants of variables.

**Cost.** A value that a function pastes into a dynamic `setval` passes for a literal, and so falls under that open bug. A `setval` whose query uses any variable still counts as worked out from the caller's tables.

**Test.** `data::sequences_set::a_function_resets_a_counter_for_a_statement_that_reads_a_busy_table`.
