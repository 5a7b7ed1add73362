# An ending that was skipped disarmed the guard behind a lost chain

**State:** mended

**Scripts:** `skipped-ending-disarms-the-guard.py`

**Found by** an independent test of the gateway.

**How it showed.** `COMMIT AND CHAIN; ...; COMMIT; BEGIN` lost at its first commit. The next `INSERT` committed by itself, and survived its `ROLLBACK` (D13).

**Cause.** [The guard](lost-chain-begins-no-block.md) went by a request's last ending, and only `COMMIT AND CHAIN` armed it.

**Fix.** It is armed whenever a request with a commit would have left its client in a block, and our error has left it outside. That includes `COMMIT; BEGIN`. The skipped messages of a pipeline count too (`conversation/lost_chain.rs`).

**Test.** `transactions::one_snapshot::a_lost_commit_is_guarded_if_its_request_would_have_ended_in_a_block`.

**Cost.** After a failed `COMMIT; BEGIN`, a client that goes by the status and sends a lone statement must roll back once more.
