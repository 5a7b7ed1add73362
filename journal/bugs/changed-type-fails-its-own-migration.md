# A migration that changed a type and wrote its table lost to any earlier sale

**State:** mended

**Found by** an independent test of the core.

**How it showed.** A migration wrote some row, a sale committed, and the migration then renamed an enum's label and updated a table that uses it. Its `COMMIT` got `40001`. So it went with a domain or a partial index's name, and even if the change had been rolled back. `b3742c03` has it too.

**Cause.** Such a table is claimed whole, since its keys may be hashed otherwise now. That claim counted from the first write of any table, long before the lock, and outlasted a savepoint.

**Fix.** It counts from the lock, and goes with it. The earlier date had also caught the insert of a primary key that a rival had deleted under the old label. That now fails at its statement.

**Test.** The other three of `ddl::dated_claims`. We first expected the story to commit at REPEATABLE READ too, but there [the update fails](migration-starves-on-new-connections.md), as it did before.

**Cost.** None. If the key has a user's type, that insert fails whichever row was deleted.
