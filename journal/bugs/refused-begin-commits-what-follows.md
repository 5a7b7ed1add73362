# What was sent behind a refused `BEGIN` committed statement by statement

**State:** mended

**Scripts:** none

**Found by** an independent tester of clients and connectors.

**How it showed.** node-postgres sent `BEGIN ISOLATION LEVEL SERIALIZABLE`, a payment, a booking that failed and `COMMIT` in a pipeline. The payment was stored.

**Cause.** The refusal came from within the `BEGIN`, and PostgreSQL then forgets the block.

**Fix.** The block is entered before it is refused, so it is left failed, as after the gateway's own refusals of a `BEGIN` (`isolation.rs`).

**Test.** `transactions::hermitage::nothing_commits_that_was_sent_behind_a_refused_begin`.

**Cost.** A client that wants to go on after that refusal must send `ROLLBACK`.
