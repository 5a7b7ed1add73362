# The first day: `postgres`, `UNLOGGED` and locales

People who tried a group as they would any PostgreSQL met three walls within minutes. `psql -l` and `pg_dumpall` could not log in, Matrix Synapse could not be installed
because one migration says `SET UNLOGGED`, and names sorted by their bytes with no way to choose. The options below were weighed by reading, and only the chosen ones were built.

## The databases `postgres` and `template1`

| Option | For | Against |
|---|---|---|
| Another name for the group's database | No new database, and nothing can diverge. | `psql -d postgres -f dump.sql` would write to the live data, and `pg_dumpall` would dump it again as `template1`. |
| The same, but refusing users' tables | Safe against such slips. | The catalogs still show the wrong database, so a graphical client lists tables that it cannot open. `template1` must forbid connections, which `pg_upgrade` does not accept. |
| Real databases that are read-only | Nothing can diverge. | Managing roles is most of what people do there. |
| **Real databases that take only statements about shared catalogs** | Everything that is shown is true. | One more database on disk, about 7 MB. Whatever changes the extension's SQL objects must visit three. |

A statement about a role means the same in every database, so appliers replay it in the group's as they do any other. The list of such statements is short, and
everything else is refused, so these databases never hold a row or a sequence that could be written. Temporary tables are refused too: their owner is noted in a shared
catalog, where it would block a committed `DROP ROLE`, and an applier can clear such obstacles only in its own database. `DROP OWNED` looks like a statement about a role,
but its replay would drop that role's tables in the group's database.

The group's database used to be `initdb`'s `postgres` under another name, with OID 5. It now has 16384, the first that tools take for a user's.

`init --from` used to copy other databases, which nobody could then reach or drop. They would have made `pg_dumpall` fail, so they are now left out of the copy.

## `UNLOGGED`

A table that is really unlogged would be emptied by a crash on one member, and left out of a state transfer. Logging it changes no answer, so the word is taken out of
the parse tree. The text travels as it was written, and each replay takes it out again. That also covers the scripts of extensions, whose text never travels.

Adopting a database needed more than `SET LOGGED`, which fails for tables whose foreign keys form a cycle. Dropping and adding those keys would check every row again and
lose their comments, so each table's keys are hidden in the catalog for the one transaction that converts it.

## Locales

PostgreSQL notes a collation's version and warns if it changes. That is not enough here. A warning stops nothing, character classes have no version, and a
`CREATE COLLATION` that is replayed notes each member's own version, so that all are content though they differ.

| Option | Against |
|---|---|
| Members compare their libraries' versions when they connect | It misses a backup that is restored on a newer machine, and a group whose machines were all upgraded while it was down. |
| Note every locale when the group is founded | The default, `C.UTF-8`, changes with each version of Unicode. No group could upgrade its machines, though most depend on none of that. |
| **Note in the database what it depends on, when it comes to depend on it** | Each statement that creates an index runs one more query of the catalogs: 3.5 ms on a busy machine, and a backend's first hash of the characters took 10 ms. |

The notes lie in the database, so they travel with the indexes that they describe, and one check at the start covers every way in which a database reaches a machine.
A statement that creates an index carries its origin's fingerprints, so the members' trials refuse it before the first index is built under two orders.

Claims needed no change. A database's collation is always deterministic, so its keys are equal only if their bytes are, and `citext` was already folded by the database's own
rules. A test with Turkish under ICU confirms both.

We did not find a way to make a rolling upgrade of the libraries wholly safe. While two versions are at work, they can disagree on whether two keys are equal. So a member
stops by default, and rebuilding its indexes takes the operator's word.

## A role named `interlock`

`"$user"` made our schema that role's first, where it may not create tables. Renaming the schema or refusing the name would have broken more than it mended. PostgreSQL
asks the object access hook about each schema of a search path, so ours is now left out unless the path names it.

## An attempt to break it

Someone who wrote none of this tried it on PostgreSQL 15. For 50 seconds, statements about roles in both maintenance databases raced with changes of ownership and rights in the group's,
beside `VACUUM FULL` of shared catalogs, and the members ended alike. Of 43 unique and exclusion constraints, most of them under ICU collations, none admitted across members what it
refuses within one. Long values in the newly accepted indexes harmed no applier, `UNLOGGED` left no unlogged relation, and `pg_dumpall` was restored both ways.

**One statement took the whole group down for good.** PostGIS 3.3.2 crashes on a NaN in an SP-GiST index with `spgist_geometry_ops_nd`. An insert crashes only its own member, but
`CREATE INDEX CONCURRENTLY` has every member's worker add the older rows, and each took that up again after every start. Refusing that class would have mended one case, so the worker now
notes each attempt in a file, and gives up after three that never ended. Our first version did not flush the WAL first. The crash then undid the creation of the index, whose replay had a new OID, and the count never grew.

`reindexdb --all` under writes gets `40001` unless it is concurrent, which the guide now says.
