# `interlock.locking` turns lanes off

**State:** mended

**Found by** an independent test of the new features.

**How it showed.** With that setting no statement ran in a lane, and no metric said why.

**Cause.** A lane claims all rows from the transaction's start, and so could only fail a second writer.

**Fix.** Without a rival the two modes are the same, so the lane serves both. With one, the statement falls back with its locks and its snapshot. The backend claims each row from its own grant, and PostgreSQL checks the rival's version again.

**Considered.** To run the statement again in the lane would keep a busy row there. But its subqueries would see later commits than on PostgreSQL, which this mode exists to imitate.

**Test.** `transactions::lane_answers::with_locking_on_a_lane_serves_and_the_second_writer_commits_too`.
