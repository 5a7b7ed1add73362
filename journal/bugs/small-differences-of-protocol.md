# Three answers of the protocol differed from PostgreSQL's

**State:** mended

- **`DEALLOCATE` of an unknown name succeeded,** unless it was a simple query by itself. The backend now asks its gateway
  ([function-deallocates-an-unknown-name.md](function-deallocates-an-unknown-name.md)). Test: `deallocating_an_unknown_name_fails_however_it_is_sent`.
- **Describing the unnamed statement in a failed block got `25P02`** if a convoy had parsed it. The convoy now hands the description back to its rider.
  Test: `a_rider_learns_how_its_unnamed_statement_was_described`.
- **A client that closed its sending half got no answer,** since the gateway took it for gone. It is now served, and probed every 20 ms with a ParameterStatus.
  Test: `a_client_that_closes_its_half_of_the_connection_is_still_answered`.

**Cost.** The work of a client that has gone is stopped a round trip and some 20 ms later, and may commit meanwhile, as it would on PostgreSQL.
