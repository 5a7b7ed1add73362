# The statements behind a `COMMIT AND CHAIN` that has lost commit one by one

**State:** mended

**Scripts:** none

**Found by** an independent tester of clients and connectors, as a lead, and the author, while following it.

**How it showed.** `COMMIT AND CHAIN` got `40001`, and began no block. A client that did not stop at the error sent an `INSERT` and `ROLLBACK`, and the row was stored. It takes a script that
ignores errors, or a pipeline with a Sync after each statement. What follows in the same query string, or before the same Sync, is skipped.

**Cause.** There were two cases. From a failed block PostgreSQL rolls back and chains, where the gateway repeated the error and ended the block. When the commit itself fails, as for a deferred constraint,
PostgreSQL begins no block either. But there a rival does not fail a commit, and here it does.

**Mended in part.** In a block that has failed, `COMMIT AND CHAIN` gets the error and leaves a failed block (`conversation/local.rs`). It cannot say `ROLLBACK` as PostgreSQL does, since
[drivers take that for success](driver-confirms-a-lost-sale.md).

**Cost.** What follows it fails until the block is ended, where PostgreSQL would run it in a new block.

**Considered, and not built.** For the other case, either way to stay in a block breaks a client that relies on PostgreSQL's rule, and ours, that a failed `COMMIT` ends its transaction.
In a sound block its next writes would be confirmed and never committed. In a failed one its retry would fail for ever, unless it sent `ROLLBACK`.

**Mended** by [the new default](../right-by-default.md). No rival fails that `COMMIT`. If it fails for another reason, no block begins, as on PostgreSQL.

**Test.** `transactions::libraries::a_conflict_at_a_chain_stores_no_part_of_the_next_transaction`.

## What had to be avoided until then

Wait for the answer to `COMMIT AND CHAIN`, and run scripts with `ON_ERROR_STOP`. Or send `COMMIT` and `BEGIN` as separate requests, each with its own Sync.

## It was not mended

An independent trial of the known bugs showed it again, with an optimistic transaction and with a deferred trigger (`write-after-a-lost-chain-survives-its-rollback.py`, K24). A fault would do as well.

**Fix.** After the group has failed a chain, the next statement gets `40001` and leaves a failed block, unless that is `BEGIN`, `COMMIT` or `ROLLBACK` (`conversation/lost_chain.rs`). To stay in a failed block at once would also hit the clients that retry with `BEGIN`.

**Test.** `transactions::one_snapshot::nothing_commits_by_itself_behind_a_chain_that_has_lost`, which failed on `b3742c03`.

**Cost.** A client that goes by the status in ReadyForQuery, and sends a lone statement, must roll back once more.

**Tried and failed.** We first closed the session at that statement. `clients::pipelines` failed on that at once, and `clients::protocol_fuzz` in one whole run of four. Both tests stand as they were.

## Four more ways past the guard

Independent tests of that mend and of clients found three, and its authors the third. In each, a write behind the lost chain would survive its `ROLLBACK`.

| Way | Fix | Test |
|---|---|---|
| A second `AND CHAIN`, or a mere Parse of `ROLLBACK`, counted as knowing (`second-chain-disarms-the-guard.py`). | Only running `BEGIN`, or an ending without a chain, does. | The one above |
| The statement boarded a convoy at its Parse (`write-behind-a-lost-chain-rides-a-convoy.py`). | It boards none. | `a_statement_behind_a_lost_chain_rides_in_no_convoy` |
| With `standard_conforming_strings` off, an escaped quote hid the chain. | `sql::last_ending` reads literals by that setting. | `a_lost_chain_is_noticed_behind_a_literal_with_an_escaped_quote` |
| The chain failed with another code of ours, such as `54000` or `40P01`. | Each arms the guard. | `a_chain_is_guarded_whatever_error_of_ours_has_failed_it` |
