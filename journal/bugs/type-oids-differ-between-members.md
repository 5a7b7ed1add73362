# After a failover, Django read an hstore as a string

**State:** mended

**Scripts:** none

**Found by** an independent tester of clients and connectors.

**How it showed.** Django looks up the OID of `hstore` once for each process. It was 16540 on one member and 16394 on the others, so after a failover `{'meal': 'veg'}` became the string `"meal"=>"veg"`, until the process was restarted.
PostgreSQL's standbys have equal OIDs.

**Cause.** Each member numbered a replay's objects by its own counter, which tentative runs, temporary tables and long values move too.

**Fix.** A replay numbers its types, those of arrays and of tables' rows included, from a place between 2^30 and 2^31 that follows from the statement's nonce (`schema/type_oids.rs`). Nothing new travels.
It passes over types that exist, and over dropped ones, which `interlock.dropped` now always notes: PostgreSQL's cache of types would take a new type for the old one of its number.
An extension's script gets those numbers in its tentative run too, since Django's migration looks them up before it commits.

**Rejected.** Sending the origin's OIDs: the members' counters are close, so two jobs would often ask for one number. A counter in the log: jobs that create tables would have to take turns, or the format would change.
The same numbers in every tentative run: a backend would remember those of many statements that were rolled back, and nothing retires them.

**What is left.** Types that an older build has created keep their different OIDs, until the group is founded anew with `interlock init --from`.
A type that `CREATE TYPE`, `CREATE DOMAIN` or `CREATE TABLE` makes still has another OID in the transaction that creates it. Other objects' OIDs differ as before.
If a member has a temporary type at the very number, or two jobs that run side by side choose one, members may number a type differently, or a job may fail. The chance is one in a billion for each such pair.

**Tests.** The four of `ddl::type_oids`, which failed before. `data::values` needs types whose OIDs differ, and now creates them on each member behind the group's back. It still asserts that they differ.

**Cost.** Types' OIDs no longer rise in the order of creation, so `DROP ... CASCADE` lists types last and in any order. `interlock.dropped` grows by two rows for each type or table that is dropped or rewritten.

**Independent attack.** A tester ran PostgreSQL's regression suite (217 files), all of contrib and PostGIS, schema changes on three members under kills, a transfer, dump and restore, a restored backup, an upgrade and seven drivers: no member stopped or differed, and new types had equal OIDs wherever they were compared. A replay now holds a lock on the index of `pg_type`, so `VACUUM FULL pg_type` or `REINDEX SYSTEM` beside a waiting migration fails with `55P03`, and stalls new clients' queries on that member for 4 to 8 s. By reading, `transactions::equality` and `transactions::constraints` no longer race types whose OIDs differ, and `data::values` no longer has a table's row type that does.
Those tests now make such types behind the group's back. The stall is [an open bug](replay-holds-up-a-rewrite-of-pg-type.md).
