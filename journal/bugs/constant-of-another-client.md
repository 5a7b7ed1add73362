# A client got a constant that had been computed for another

**State:** mended

**Scripts:** none. They are variants of [`client-inherits-a-statement`](client-inherits-a-statement.md).

**How it showed.** Two clients ran one prepared statement, or one PL/pgSQL function, on one backend.

- `(0.1::float8 + 0.2)::text` was `0.3`, by the other's `extra_float_digits`. So it went with `bytea_output` and `quote_all_identifiers`.
- A literal in an SQL function that the planner inlines was read by the other's `SET LOCAL`, and its `'now'` was the time of the other's call.
- A literal in PL/pgSQL was read by the other's local `standard_conforming_strings`, or by the `SET` clause of a function through which the other had called it.
- `'[now,)'` and `$$now$$` in a prepared statement were the time of the other's later Parse.

**Cause.** The backend watched only the analysis of statements, and eight settings. But the planner also computes constants, and reads the bodies that it inlines. The gateway looked for `now` only at the start of a quoted literal.

**Fix.** Four more settings are watched, at planning too, and a `SET` clause counts like any other change. An inlined body is searched for words like `now`, also for the constraint of a domain.
The gateway and the extension share that search. A function is compiled again under another `standard_conforming_strings`.

**Tests.** `clients::leftovers::a_constant_is_not_computed_by_another_clients_settings`, and `now_is_not_when_another_client_prepared_or_ran_the_same_statement`.

**Cost.** A backend plans its statements again when it goes between clients that differ in those settings, and after each transaction that calls a function whose `SET` clause names one of the twelve.
More statements with a word like `now` get a plan for each client.

**Independent attack.** The new search missed `'now()'`, which the old one found, and disguised words. [Both are mended](now-with-brackets-is-shared.md). The unit test that moved with the search is as strict as it was.
