# A function's own level hides that `set_config` has asked for synchronized reads

**State:** open

**Scripts:** none.

**Found by** an independent test of the fixes. `ebcbdf90` has it too.

**How it showed.** A `local` block began with one statement that called `set_config` for `synchronized`, and then a function with that level in its `SET` clause. Its later reads missed a confirmed sale.

**Cause.** By reading: the function's barrier clears `BARRIER_DUE` and tells the gateway nothing, since that level seems to end with the call.

**Fix.** None yet. `is_set_by_function` in `session/consistency.rs` should look at the level that the call will return to.

**Test.** `open::modes::a_function_with_its_own_level_does_not_hide_that_a_block_asked_for_synchronized_reads`.

**Cost.** None.
