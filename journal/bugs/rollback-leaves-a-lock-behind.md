# The rollback of a long, failed transaction crashed its member

**State:** mended

**Scripts:** none. A recorded history with locking on showed it.

**How it showed.** The next client of that backend got `XX000 lock reference ... is not owned by resource owner TopTransaction`.
PostgreSQL then crashed with `failed to re-find shared lock object`. If the old row version had been pruned, the `ROLLBACK` itself got `XX001`.

**Cause.** At READ COMMITTED the first statement that has a snapshot notes its position. PostgreSQL keeps a failed statement's snapshot active until
the `ROLLBACK`, so the `ROLLBACK` noted one too, after the abort had released everything. For a snapshot that is older than 4,096 batches
that reads `interlock.applied`, and the lock on that table outlived its owner. In every case the old position passed to the backend's next transaction.

**Fix.** No position is noted in a failed transaction. The other hooks that run there, or after the release of locks, were read, and open no relation.

**Test.** `transactions::as_postgresql::the_rollback_of_a_long_failed_transaction_leaves_nothing_to_the_next`.

**Cost.** None.

**Independent attack.** With locking on, eight failed transactions sat out 4,200 commits. They were ended by `COMMIT`, `AND CHAIN`, `ROLLBACK TO`, `PREPARE TRANSACTION` and in query strings,
with and without a savepoint. Each session then went on, and no member failed.
