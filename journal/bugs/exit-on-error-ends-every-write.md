# With `exit_on_error` on, every write ended its connection

**State:** mended

**Script:** exit_on_error-ends-every-write.py

**Cause.** A hand-off rolls back by raising an error, which that setting made fatal.

**Fix.** The setting is left out of account for that one error. Real errors still end the session, and a pre-emption's cancel is one of them.

**Test.** `a_session_that_exits_on_errors_can_write`.

**Cost.** None.

**Independent attack.** In random sessions that were compared with plain PostgreSQL, an error that the gateway had found ended the session as `34000`, about a portal of ours. It now has its own code:
`a_session_that_exits_on_errors_is_told_the_error_that_the_gateway_found`.
