# With locking on, a second row with the same primary key committed

**State:** mended

**Scripts:** `reset-of-isolation-commits-a-duplicate-primary-key.py`

**How it showed.** After `RESET transaction_isolation` within a savepoint, an insert that was repeated claimed nothing.

**Cause.** A reset passes no check hook, and so changed the level of a running transaction, whose claims depend on it.

**Fix.** The assign hook, which every way of setting passes, refuses another level after the first query or within a savepoint, with `25001`. With
locking on, the level to reset to is READ COMMITTED, so the usual reset changes nothing.

**Test.** `a_reset_does_not_change_the_level_of_a_running_transaction`, in `transactions/snapshots.rs`.

**Cost.** PostgreSQL 15 lets a REPEATABLE READ transaction reset its level midway, and we do not. Later versions refuse it too.

**Independent attack.** Nine other ways were tried within a savepoint at both levels, such as `RESET ALL`, a function's `SET` clause, a caught reset, `pg_settings` and a changed default. None changed the level.
