# A pipeline ran a statement that a function earlier in it had deallocated

**State:** mended

**Scripts:** none.

**How it showed.** A function runs `DEALLOCATE` on a statement that was prepared through the protocol. A Bind of that name, sent before the function's reply has come, succeeds. PostgreSQL gives `26000`.

**Cause.** The backend has the statement under a name of the gateway's. The gateway has passed the Bind on by the time it hears of the `DEALLOCATE`.

**Fix.** The backend already asks its gateway whether the statement exists. If a Bind of it is on its way, the answer is now the backend's own name for it, and the backend drops that,
so the Bind fails where PostgreSQL's would. Equal statements share that name, so Binds of two of them are never on their way together. A Describe of a named statement waits for the Execute before it.

**Test.** `clients::leftovers::a_pipeline_cannot_run_a_statement_that_a_function_in_it_has_deallocated`.

**Cost.** A round trip within the member for such a Describe, and where one pipeline binds two statements with equal texts. The answer to the backend can be longer.

**Independent attack.** Random pipelines deallocated by statements, functions, exception blocks and `DO`, and were compared with plain PostgreSQL. Four of 201 sessions showed
[a sibling](deallocation-takes-a-later-statement.md). With that mended, none of 483 differed. The test is stricter than the one that was expected to fail: it has the same case, and demands every reply.
