# A migration beside `REINDEX CONCURRENTLY` stopped sales for ever longer

**State:** mended

**Scripts:** `migration-beside-a-reindex-stops-sales-ever-longer.py` (K345)

**Found by** an independent test of 0.2.0's schema changes.

**How it showed.** A migration had altered one table, and wanted a second that was being reindexed. The rebuild waited for the first one's readers. That deadlock went unseen with the second table closed, for 51 s.

**Cause.** The deputy knows a user by its transaction, and the rebuild has many. So the survey ended too soon. In the closed table the owner then waited for the stand-in for undecided commits,
which stays while any user does, and had no edge to the rebuild's later transactions. Only a timer ended that, and each try doubled it.

**Fix.** That stand-in has an edge to every present user. A rebuild says since when it has had its table, as a lane does, so a survey waits for all of it with the table open.
In 19 rounds of the script, on a debug build, sales stopped for 1.2 s at most.

**Test.** `ddl::deadlocks::a_lock_waits_with_its_table_open_through_all_transactions_of_a_concurrent_reindex`, and `a_closer_has_an_edge_to_a_user_that_came_after_the_answer` in `locks/src/deadlock.rs`.

**Cost.** A table lock waits for the rebuild of all that table's indexes, as on PostgreSQL.

**Wrong guess.** The first test reindexed a table whose TOAST index came first. That step does not hold the table itself, so it is no user.
