# A `FOR` clause reads ahead beneath a write that runs a trigger or waits for a partition

**State:** mended. It was in no release.

**Found by** an independent test of the batches.

**How it showed.** `INSERT ... SELECT id, current_setting(...) ... FOR UPDATE` stored 197 wrong values of 200, where a `BEFORE` trigger changed that setting.
An insert through a partitioned table waited for a locked partition with later seats in hand, and their next buyer got `40P01`.

**Cause.** Only the write's own reader looked at triggers, checks and routing. The reader of the `FOR` clause took a write for a parent that just wants all rows.

**Fix.** A write is sure to want only its next row. So the clause reads ahead only beneath a node that drains it, and no write then comes between two of its rows. A hashed aggregate now counts as such a node,
which keeps the batches of `UPDATE ... WHERE id IN (SELECT ... LIMIT n FOR UPDATE)`.

**Not taken:** leaving out the clause's reader. It is also what keeps the write from reading ahead through the clause. Checking each of the write's tables would work, but needs a longer argument.

**Cost.** An optimistic write whose input locks rows as it goes asks for each. One that locks did so before, since each of its own requests gave the spare locks back.

**Test.** In `transactions::lock_batches`: `a_trigger_runs_before_the_next_row_of_an_input_that_locks_is_computed` and `a_write_that_waits_for_a_partition_holds_no_later_row_of_its_input`.
