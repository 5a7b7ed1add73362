# A pool raised an error for each sale that committed while its member shut down

**State:** mended

**How it showed.** Six transactions of an asyncpg pool were open when their member was stopped. All six were stored, and all six raised an error as the pool took their connections back.
A pool's reset also got `57P01`, which says that nothing has committed, if the session had lost an advisory lock.

**Cause.** From 300 ms into a shutdown, a session was closed as soon as it was idle. The `57P01` so came right behind the answer to its `COMMIT`, and always before the reset.

**Fix.** A drain closes no session within a second of its commit. A session that ends while the simple query after its commit resets it gets `08007`.

**Tests.** `a_drain_leaves_a_pool_time_to_reset_the_session_after_its_commit`, `a_session_that_ends_in_the_reset_after_its_commit_does_not_deny_that`.
`no_way_of_closing_denies_a_commit_whose_sync_is_still_to_come` asserted the `57P01` right behind ReadyForQuery, which was the bug. The first new test asserts it a second later.

**Cost.** A shutdown takes up to a second longer. A pool that waits longer than that with its reset meets a closed connection, as on PostgreSQL.

**Independent attack.** By reading only. The old expectation was the bug. The changed test still compares the whole reply, and the new one asserts the `57P01` that it lost, so nothing is looser.
