# A prepared `CALL` returned its new columns under the old description

**State:** mended

**Scripts:** none

**Found by** an independent tester of clients and connectors.

**How it showed.** After a migration had swapped two `OUT` parameters, asyncpg read 7 for a fare of 4900.

**Cause.** The gateway held only queries to their first result type when it prepared them on another backend. PostgreSQL holds `CALL` to it too.

**Fix.** So does the gateway. The client gets `0A000`, and drivers prepare again.

**Test.** `clients::leftovers::a_prepared_call_keeps_its_columns_across_a_migration`.

**Cost.** As [for a query](unnamed-statement-changes-its-types.md).

**Independent attack.** The finder's script passes, and seven other forms of `CALL` answer as before.
