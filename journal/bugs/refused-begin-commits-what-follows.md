# What was sent behind a refused `BEGIN` committed statement by statement

**State:** mended

**Scripts:** none

**Found by** an independent tester of clients and connectors.

**How it showed.** node-postgres sent `BEGIN ISOLATION LEVEL SERIALIZABLE`, a payment, a booking that failed and `COMMIT` in a pipeline. The payment was stored.

**Cause.** The refusal came from within the `BEGIN`, and PostgreSQL then forgets the block.

**Fix.** The gateway answers such a `BEGIN` itself, like the others, and the refusal comes with the block's first statement. That leaves a failed block, of which the driver knows.

**Test.** `transactions::hermitage::nothing_commits_that_was_sent_behind_a_refused_begin`.

**Cost.** The error comes a statement later, and not at all in an empty block. A `BEGIN` that shares its query string, or is in the middle of a pipeline's batch, is still refused at once. The rest of that string or batch is skipped, but a further one that was sent without waiting stands alone.
The first form of this fix also missed `DEFERRABLE`, as a tester showed.

**Tried first.** Refusing the `BEGIN` and leaving a failed block. An independent tester showed that this broke a pooled connection for good, under SQLAlchemy and Go: no driver rolls back after a `BEGIN` that failed.

**Independent attack.** A second tester poisoned no pool of five, and nothing that was refused was stored. A `ROLLBACK AND CHAIN` after the refusal opens a block at the usual level.
