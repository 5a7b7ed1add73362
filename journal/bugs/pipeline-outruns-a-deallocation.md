# A pipeline ran a statement that a function earlier in it had deallocated

**State:** open

**Scripts:** none.

**How it showed.** A function runs `DEALLOCATE` on a statement that was prepared through the protocol. A Bind of that name, sent before the function's reply has come, succeeds. PostgreSQL gives `26000`.

**Cause.** The backend has the statement under a name of the gateway's. The gateway has passed the Bind on by the time it hears of the `DEALLOCATE`.

**Test.** `open::preparing::a_pipeline_cannot_run_a_statement_that_a_function_in_it_has_deallocated`.

**Considered, and not tried.** Any statement may call such a function, so every Bind would have to wait for the Execute before it, which ends pipelining. The backend cannot drop its own statement either, since
equal statements share it. A `DEALLOCATE` that is a statement of its own [is waited for](small-differences-of-protocol.md).

**What to avoid.** Send a Sync after a function that deallocates.
