# A migration beside `REINDEX CONCURRENTLY` stopped sales for ever longer

**State:** mended

**Scripts:** `migration-beside-a-reindex-stops-sales-ever-longer.py` (K345)

**Found by** an independent test of 0.2.0's schema changes.

**How it showed.** A migration had altered one table, and wanted a second that was being reindexed. The rebuild waited for the first one's readers. That deadlock went unseen with the second table closed, for 51 s.

**Cause.** The deputy knows a user by its transaction, and the rebuild has many. So the survey ended too soon. In the closed table the owner then waited for the stand-in for undecided commits,
which stays while any user does, and had no edge to the rebuild's later transactions. Only a timer ended that, and each try doubled it.

**Fix.** That stand-in has an edge to every present user. In 22 rounds of the script, on a debug build, sales stopped for 1.2 s at most.

**Test.** `a_closer_has_an_edge_to_a_user_that_came_after_the_answer` in `locks/src/deadlock.rs`. `ddl::deadlocks::a_survey_waits_for_only_one_transaction_of_a_concurrent_reindex` fails with the attempt below.

**A failed attempt.** At first a survey also waited for the whole rebuild, with the table open. Buyers then kept getting into that table and waiting for the migration's other one.
Each of the rebuild's transactions waited for them in turn, and each such deadlock took a search of its own. An independent test found sales of 18 to 23 s with 30 buyers, and of 51 s with 80
(`migration-beside-a-reindex-stalls-sales-one-victim-at-a-time.py`). That part is undone, and the longest sale with 30 buyers took 1.1 and 4.0 s.

**What remains** is [as in 0.2.0](../open-without-a-test.md#outages). With 80 buyers the longest sale took 0.3 to 10.5 s in six rounds, and on 0.2.0 0.9 to 9.4 s in four.

**Wrong guess.** The first test reindexed a table whose TOAST index came first. That step does not hold the table itself, so it is no user.
