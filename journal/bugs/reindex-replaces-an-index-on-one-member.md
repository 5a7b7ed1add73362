# `REINDEX CONCURRENTLY` replaced an index with a new one on one member alone

**State:** mended

**Scripts:** none. It is a sibling of [schema-change-commits-on-one-member](schema-change-commits-on-one-member.md).

**How it showed.** The statement waited for a temporary table, and a permanent one took its name meanwhile. That table's index then had a new OID on this member, and PostgreSQL goes through indexes in the order of their OIDs.

**Cause.** A temporary table was left to PostgreSQL's own concurrent rebuild, which looked the name up again.

**Fix.** PostgreSQL gets the statement without `CONCURRENTLY`, unless it names a catalog and will be refused. It rebuilds temporary indexes in place anyway, and a plain `REINDEX` is safe on any table.

**Test.** `rights::names::a_reindex_meant_for_a_temporary_table_replaces_no_permanent_index_here_alone`.

**Cost.** In that race, the permanent table is locked against writers for the rebuild.

**Independent attack.** 15 spellings, with repeated and contrary options, on temporary, partitioned, permanent and catalog tables, schemas and databases. No index got a new OID. The race itself was not varied.
