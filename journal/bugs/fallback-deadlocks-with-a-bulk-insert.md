# A transaction that leaves its lane deadlocks with a bulk insert

**State:** mended

**Found by:** [the independent check](../independent-check.md#lanes-the-feed-and-recovery-at-182905ce), which ran the same steps with and without lanes.

**How it shows.** A transaction of the default mode inserts a unique value in a lane. An `INSERT` of many rows on the same member brings the same value, and waits.
If the first then sends anything that no lane serves, even a `SAVEPOINT`, there is a `40P01`. We saw only the bulk insert get it. On PostgreSQL, and without lanes, that just waits.
Nothing wrong is stored, and one of the two would get `23505` if both went on.

**Cause,** by reading. A bulk statement writes its later rows before it locks their values. So does an `INSERT` whose only keys are serial. The holder's row in the heap used to stop that write.
In a lane it has none. The backend that takes it over writes the row, and waits in the index for the statement that waits for its lock.

**Mend.** A transaction that holds its values' locks now passes the uncommitted rows of those who owe locks, when it is taken over. Our first draft passed all uncommitted rows. But one may be an applier's, and the holder would then have seen two rows with one key. The bulk insert then fares as it does
while the holder stays in its lane or on another member: it goes on after a rollback, and gets `40001` after a commit.

**Existing rows.** Past 8,192 rows a statement also changes and refers to existing rows before it locks them, and the heap lets nobody pass there. So lanes note each such version in shared memory, and a bulk statement locks a noted one first.
A note counts while any lane has a snapshot as old as it, so nothing has to remove it. It costs a lane one store for each row.

Notes have a part of their row's hash. Without that none could be lost, but one idle transaction under load would make every row seem taken, and a bulk statement would pay a round trip for each.
To ask only whether a lane has the table would do so all the time.

**What remains.** A note can be overwritten, or come between the bulk statement's look and its write. It also stays behind on the old version of a row that is held `FOR KEY SHARE` and updated.
The takeover now rolls back a bulk statement that it finds in its way, so there is no deadlock. [That statement's `40001`](bulk-statement-loses-to-a-lanes-holder.md) is what remains.
The test is `transactions::lane_answers::a_holder_that_leaves_its_lane_is_in_no_deadlock_with_a_bulk_statement_that_has_passed_it`.

**At first only the takeover passed such a row,** as an independent check found. If the holder then updated an indexed column of its own row, the ordinary check waited, and there was still a `40P01`. Now every check of a transaction that has inherited locks passes them, in the B-tree's wrapper.

**Test.** `transactions::lane_locks::a_holder_leaves_its_lane_past_a_bulk_insert_that_has_written_its_key`, and `transactions::lane_answers::a_holder_leaves_its_lane_while_a_bulk_statement_waits_for_its_row`.
