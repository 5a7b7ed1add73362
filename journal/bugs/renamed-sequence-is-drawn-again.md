# What a transaction drew from a sequence that it had renamed is drawn again, if it does not commit

**State:** mended

**Scripts:** none. It is what remains of [this](rename-lets-a-rollback-take-back-a-draw.md).

**Found by** an independent tester of the core.

**How it shows.** A transaction renames a sequence or its schema, moves it or changes its owner, draws from it, and rolls back. The next caller gets the same value. No committed row has it twice, but whatever was done with it
outside the database may. PostgreSQL does that only after an `ALTER SEQUENCE` that changes a parameter.

**Cause.** Such a transaction draws from a private copy. Its member's applier cannot take a lease behind its lock, and a rollback has no write set.

**Tried.** The backend remembers how far it drew, which mended the same case for savepoints. That memory belongs to one backend, so it cannot tell other members after a whole rollback.

**Tried and failed.** A lease under the old name, for which the applier opens the sequence without a lock. The draw then got `40001` with no other client, in groups of one and of three, since the applier still needed the transaction's lock.
It stores the mark by PostgreSQL's `setval`, which takes that lock itself.

**Not tried.** Writing the page and its WAL record by our own code, which every lease would then go through. The rename's claim would also have to pass its own lease. Refusing the draw would fail migrations that rename a table and then fill it.

**Fix.** The group knows a sequence by its committed name. A transaction that has it locked keeps the shared ceiling ahead of its copy, by a change that appliers write without the lock, which is what was "not tried" above. See [one counter](../sequences.md#one-counter). The test is now `data::sequences::what_a_transaction_drew_from_a_sequence_that_it_renamed_is_not_drawn_again_after_its_rollback`.
