# Another role's search path gave a unique index wrong keys

**State:** mended

**Scripts:** `another-roles-search-path-corrupts-a-unique-index.py`

**How it showed.** Lookups found nothing, and a duplicate was accepted.

**Cause.** One backend replays schema changes for all roles. PL/pgSQL keeps a function's types from its first call, and PostgreSQL keeps index expressions inlined.

**Fix.** Replays, appliers and the maintenance worker use only functions that were compiled for the same role and settings (`compiled::apart`). A replay also drops PostgreSQL's caches when those differ from the last one's.

**Test.** `rights::functions::a_replay_uses_no_function_that_was_compiled_for_another_role`.

**Cost.** A replay after another role's reads the catalogs afresh.

**Independent attack.** The script passes, and another role's path did not reach a client's keys. That of [another client of the same role](another-clients-function-in-a-key.md) did, and so did [the writer's own](key-depends-on-the-search-path.md). Both are mended.
