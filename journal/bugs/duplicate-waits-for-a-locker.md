# The insert of a duplicate waited for `FOR UPDATE`, and could deadlock

**State:** mended

**Scripts:** the first two cases of `statements-wait-and-deadlock-where-postgres-would-not.py`. [The other two](rows-without-a-key-wait-needlessly.md) are open.

**How it showed.** With locking on, an `INSERT` of a duplicate, or one that `DO NOTHING` skips, waited for a transaction that had only locked the row.

**Cause.** The lock on a primary key's value was the lock on its row.

**Fix.** Writers have modes of their own, and a unique value has one that conflicts only with those. That is carried over from [the work that was set aside](../set-aside-work.md).

**Test.** `transactions::as_postgresql::statements_that_would_not_wait_in_postgresql_are_answered_at_once`.

**Cost.** A second round trip for a row that is locked and then written, as by an upsert or under a `BEFORE` trigger. The lock protocol has three more modes, which `interlock.locks` shows.

**Independent attack.** [Random schedules](../random-schedules.md) found [a sibling](duplicate-deadlocks-with-the-writer.md), and [waits that remain](unique-values-wait-needlessly.md).
