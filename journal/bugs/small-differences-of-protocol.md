# Three answers of the protocol differed from PostgreSQL's

**State:** mended

- **`DEALLOCATE` of an unknown name succeeded,** unless it was a simple query by itself. The backend now asks its gateway
  ([function-deallocates-an-unknown-name.md](function-deallocates-an-unknown-name.md)). Test: `deallocating_an_unknown_name_fails_however_it_is_sent`.
- **Describing the unnamed statement in a failed block got `25P02`** if a convoy had parsed it. The convoy now hands the description back to its rider.
  Test: `a_rider_learns_how_its_unnamed_statement_was_described`.
- **A client that closed its sending half got no answer,** since the gateway took it for gone. It is now served, and probed every 20 ms with a ParameterStatus.
  Test: `a_client_that_closes_its_half_of_the_connection_is_still_answered`.

**Cost.** The work of a client that has gone is stopped a round trip and some 20 ms later, and may commit meanwhile, as it would on PostgreSQL.

**Independent attack.** In random sessions that were compared with plain PostgreSQL, a pipeline could bind, describe and run a statement behind its `DEALLOCATE` or a `DISCARD ALL`. Such a message now waits for their replies:
`a_pipeline_cannot_run_a_statement_that_it_has_deallocated`. An Execute of an unnamed portal that was never bound [failed with another code](begin-leaves-a-portal.md) after `BEGIN`.
An Execute without a Bind in a failed block also [crashed plain PostgreSQL 15.20](stray-execute-crashes-postgres.md), and a member's in the same way.

A second attack found that only the first Bind behind that of the `DEALLOCATE` waited, even if it came before the Execute. Now each waits for any Execute before it, for the rest of that transaction. The same test has that case.
