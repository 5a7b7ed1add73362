# A statement that was prepared in the transaction that made its type failed for good

**State:** mended

**Scripts:** none

**Found by** an independent tester of clients and connectors.

**How it showed.** After `BEGIN; CREATE TYPE ...; INSERT ... VALUES ($1); COMMIT`, each run of that statement got `XX000`, "cache lookup failed for type". asyncpg kept it in its cache.

**Cause.** A schema change is rolled back and replayed, so the type has another OID after its commit than the client was told.

**Fix.** The client gets the `0A000` of a statement whose result has changed, after which drivers prepare it again.

**Test.** `clients::leftovers::a_statement_whose_type_got_another_oid_at_its_commit_asks_to_be_prepared_again`.

**Cost.** None. PostgreSQL gives no error there.

**Independent attack.** A second tester tried an enum, a domain, a composite and a range in eight statements each, named and unnamed. Each gave `0A000`, and asyncpg recovered by itself in all 32 cases, which the build before the fix did not pass.
