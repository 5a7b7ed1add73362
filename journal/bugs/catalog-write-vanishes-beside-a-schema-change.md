# A function's write to a catalog was confirmed and lost beside a schema change

**State:** mended

**Scripts:** `restored-statistics-vanish-beside-a-schema-change.py` (K341).

**Found by** an independent test of PostgreSQL's versions.

**How it showed.** On 18, `pg_restore_relation_stats` returned true beside a `CREATE TABLE`, the `COMMIT` succeeded, and no member had the statistics. `pg_replication_origin_create` did the same on 15.

**Cause.** Once a transaction had run almost any utility statement, even `LOCK` or `NOTIFY`, the guard excused all its writes to catalogs. A hand-off rolled them back. Without one they committed on one member.

**Fix.** The guard accounts only for what is written to catalogs while DDL or a maintenance command runs (`guard::writing_catalogs`). Any other write there is refused at the commit, whatever function made it. Within DDL, as in `CREATE TABLE AS`, the counts cannot tell the two apart, so the built-in functions that write to a catalog are refused by name.

**Test.** `ddl::nesting::a_functions_write_to_a_catalog_is_refused_beside_any_other_statement`.

**Cost.** A dump with statistics can no longer be restored in a single transaction, where it lost them.

**Not covered.** An extension's function in C, or an alias of a built-in one, that writes to a catalog from within a DDL statement.
