# `SKIP LOCKED` said "sold out" while equal rows were free

**State:** mended

**Scripts:** `skip-locked-sells-out-early-without-a-primary-key.py`

**How it showed.** In a table without a key, one locked row hid all that equal it.

**Cause.** Such a row was locked and claimed by a hash of its values.

**Fix.** Equal rows are counted, and locked by number. That is carried over from [the work that was set aside](../set-aside-work.md), with [its account](../equal-rows.md) and its tests.
Unlike there, a row that has changed during the statement is followed to its newest version.

**Test.** `transactions::twins`, and `a_search_for_a_free_lock_waits_for_the_commits_that_its_owner_has_seen` in the lock manager.

**Cost.** Only without a key: one more claim for each row, and one more round trip at the commit with locking on or after `SKIP LOCKED`. The buyers of the last few equal rows can
get `40001`, and so does a query that must skip over 1,024. Claims and the lock protocol have changed, so all members must be upgraded together.

**Independent attack.** Twelve clients on three members restocked, changed and sold equal tickets, with savepoints, caught errors and all lock modes, in both modes of locking, while members were killed, frozen and cut off.
After 24,666 transactions every ticket was accounted for, no acknowledged sale was missing, and the members agreed. Convoys were not forced. With locking on and no fault, 2% got `40001`.
The claim on a key that is changed and changed back rightly leaves out rows without a key: their net effect is an update or a delete, and either claims the row `FOR UPDATE`.
The lock manager's test was seen to fail when a search for a free lock was answered at once.
