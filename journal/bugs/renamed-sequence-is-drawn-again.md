# What a transaction drew from a sequence that it had renamed is drawn again, if it does not commit

**State:** open

**Scripts:** none. It is what remains of [this](rename-lets-a-rollback-take-back-a-draw.md).

**Found by** an independent tester of the core.

**How it shows.** A transaction renames a sequence or its schema, moves it or changes its owner, draws from it, and rolls back. The next caller gets the same value. No committed row has it twice, but whatever was done with it
outside the database may. PostgreSQL does that only after an `ALTER SEQUENCE` that changes a parameter.

**Cause.** Such a transaction draws from a private copy. Its member's applier cannot take a lease behind its lock, and a rollback has no write set.

**Tried.** The backend remembers how far it drew, which mended the same case for savepoints. That memory belongs to one backend, so it cannot tell other members after a whole rollback.

**Not tried.** A lease under the old name that the applier records without the sequence's lock. Refusing the draw would fail migrations that rename a table and then fill it.

**Test.** `open::divergence::what_a_transaction_drew_from_a_sequence_that_it_renamed_…`.

## What to avoid

Commit the rename before you draw values that are used outside the transaction.
