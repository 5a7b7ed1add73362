# A schema change committed on one member alone

**State:** mended

**Scripts:** `schema-change-commits-on-one-member.py`

**How it showed.** A statement waited for a temporary table, and then altered a permanent one that had taken its name. The other members later gave up their databases.

**Cause.** It counted as local by the name's first meaning. The catalogs were not read to confirm that for the commonest statements, and added rows never counted.

**Fix.** Every statement that seems local is confirmed by the catalogs' pages, added rows included. In that race it now gets `0A000`.

**Test.** `rights::names::a_change_meant_for_a_temporary_table_never_alters_a_permanent_one_here_alone`.

**Cost.** DDL on temporary tables now looks at each page of the catalogs that it wrote, so it slows down as they grow.

**Independent attack.** The name was made to change under 12 other statements, among them `TRUNCATE`, `CLUSTER`, `DROP` and the `CONCURRENTLY` forms. Only [`REINDEX CONCURRENTLY`](reindex-replaces-an-index-on-one-member.md) left members different.
Of some 70 ordinary statements on temporary objects, only the creation of a range type in `pg_temp` was refused.
