# A function's own level hides that `set_config` has asked for synchronized reads

**State:** mended

**Scripts:** none.

**Found by** an independent test of the fixes. `ebcbdf90` has it too.

**How it showed.** A `local` block began with one statement that called `set_config` for `synchronized`, and then a function with that level in its `SET` clause. Its later reads missed a confirmed sale.

**Cause.** The function's barrier cleared `BARRIER_DUE` and told the gateway nothing, since that level seemed to end with the call.
So it did for a plain `SET` within such a function, and for a level that `ROLLBACK TO` brought back. And without any function, a READ COMMITTED block got `25001` after `set_config`, unless the same message went on to read a table.

**Fix.** `is_set_by_function` in `session/consistency.rs` looks at the level that the outermost call returns to. The backend remembers that the gateway has not been told. At READ COMMITTED the next statement passes the barrier and tells it, whatever it reads.

**Test.** `transactions::reads::a_function_with_its_own_level_does_not_hide_that_a_block_asked_for_synchronized_reads`.

**Cost.** None.
