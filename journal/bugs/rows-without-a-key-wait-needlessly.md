# In a table without any unique index, two kinds of statement wait where PostgreSQL's do not

**State:** open

**Scripts:** the last two cases of `statements-wait-and-deadlock-where-postgres-would-not.py`

**How it showed.** With locking on, an `UPDATE` and `FOR KEY SHARE` wait for each other. And of two equal rows, the second cannot be locked while the first is, unless by `SKIP LOCKED`.
Such a wait can close a cycle, and then one transaction gets `40P01`. No data is lost.
So it is for a row whose unique columns are null. And `SKIP LOCKED` may grant the last few of many equal rows to too many, of whom some get `40001` (K68).

**Cause.** Such a row is known to other members only by its values. An update gives it another identity, and equal rows have none of their own.

**Fix.** None for the waits. [The skipped row](key-share-skips-a-row-without-a-key.md) that went with them is mended.

**Test.** `open::read_committed`, and `open::row_waits::skip_locked_gives_the_last_of_some_equal_rows_to_one_buyer`.

**Cost.** None.

**Tried and failed.** All of these were built and run. The first two together make the script pass, since it rolls back before anything can go wrong. All were taken out again.

- **Every `FOR KEY SHARE` passes an update, whose commit waits instead.** That only moves the wait, and adds deadlocks. Ann held a row `FOR KEY SHARE`, Bob updated it, and Ann's own update then got `40P01`.
  Today both commit. If the commit did not wait either, a `DELETE` of the new version would not find the lock. The lock manager would have to move holders from one key to another, and their members and claims with them.
- **A row that is found by `ctid` is locked by its rank among its equals on the page.** That broke the lock. Bob held the second of two rows, Ann deleted the first, and Carl was given the one that was left while Bob had it. Both committed.
- **An update and its commit pass `FOR KEY SHARE`, and whoever removes a version that an update made waits for all such holders in the table.** The script's third case then passed. The holder's own update committed, and a `DELETE` of the new version waited.
  But a `DELETE` and even `FOR UPDATE SKIP LOCKED` now waited for the holder of *another* row, if theirs had ever been updated. Today neither does, and both are far commoner. To be exact, a version would have to say on every member which row it came from.

The cure is a hidden key in every row.

**What to avoid.** Give a primary key to every table whose rows you lock. To take one of several equal rows, use `SKIP LOCKED`.
