# A convoy locked a parent that none of its riders would

**State:** mended

**Scripts:** `convoy-locks-a-parent-that-nobody-locks.py`

**Found by:** an independent test of convoys.

**How it showed.** A crowd counted up a row that refers to a route. One to three in ten tries to lock that route were skipped by `SKIP LOCKED`, or refused by `NOWAIT`.

**Cause.** PostgreSQL checks an unchanged foreign key again if the old version is the transaction's own, as a predecessor's is to a follower. So the convoy held the parent `FOR KEY SHARE` until its verdict.

**Fix.** After a follower's update, PostgreSQL chooses its triggers by a copy of the old version. That copy has a frozen `xmin` if a command before the follower's first wrote it.
All checks of those commands have been made at `interlock.board`. The page, and the row that a trigger is shown, stay as they are.

**Test.** `a_follower_locks_no_parent_of_a_key_that_it_leaves_unchanged`, in `transactions/locking_convoys.rs`. The test after it shows that a follower's own keys are still checked.

**Cost.** A follower copies each row that it updates, and saves a query for each foreign key.
