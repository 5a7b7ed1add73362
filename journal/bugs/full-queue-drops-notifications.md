# One stuck listener made all listeners of its member miss notifications

**State:** mended

**Scripts:** none; the documents admitted it

**How it showed.** Once 6 GB had piled up, the member dropped every notification with a warning in its log. Senders were told that they had committed.

**Cause.** A full queue would have stopped the applier, and a commit cannot be failed after its verdict.

**Fix.** Nothing is dropped. The applier ends the sessions that are more than `interlock.listener_lag_max` behind, which frees the queue. A closed connection is how a listener
learns that it may have missed something.

**Test.** `clients::notifications::a_listener_that_lets_notifications_pile_up_…`, with a limit of 64 kB. It fails if no listener is ended. The old code had no such setting, and its dropping was not run at 6 GB.

**Cost.** That listener is ended, where PostgreSQL would fail the senders. `compat/listeners.rs` reads a private structure of PostgreSQL's.

**Independent attack.** Reading `compat/listeners.rs` showed no fault. Nothing new was run.
