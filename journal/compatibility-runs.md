# Runs of other people's software and tests

The runs behind [the manual's summary](../docs/compatibility.md), file by file. Unless it says otherwise, they used PostgreSQL 15.20 and groups of three.
Publications and `UNLOGGED` were refused at the time, and are accepted now. [regression-suite](regression-suite.md) says what the runs found.

## Applications

Each ran unchanged behind a load balancer: its migrations, one user, and then up to twelve at once. None retries after `40001`.
So one whose users write the same row at once needs [`interlock.locking`](../docs/applications.md#locking-for-programs-that-never-retry), which cured every `40001` below.
The members agreed after each run. [The journal](applications-by-default.md) has the runs.

| Application | Needs `interlock.locking` | In the default mode |
|---|---|---|
| pretix 2026.8, a ticket shop | **Yes** | 4 of 792 concurrent orders and scans got `40001`: the first requests for an event all store one setting. |
| Redmine, from Debian 12 | **Yes** | Two users who create projects at once: 9 of 20 got `40001`, since each renumbers the tree of projects. Issues work. |
| Django 6.1 | **Only for `update_or_create`** of one key by several users | 6% of those calls got `40001`. Migrations, sessions, `select_for_update`, `F()` and `get_or_create` work. |
| pgbench, with twelve clients on ten branches | **Yes,** or its own `--max-tries` | 45% got `40001`. |
| procrastinate 3.10, a job queue | No | Each of 2,200 jobs ran once. |
| dbt 1.10, with eight threads | No | |
| PostGIS 3, pg_partman 4.7 | No | |
| pgcli, `vacuumdb`, `reindexdb`, Prometheus's exporter | No | |

**In neither mode** does anything work that needs a second database: Django's test runner, `createdb`, `psql -l`, `pg_dumpall` and `vacuumdb --all`.

pretix can sell more than its quota, [as it can on PostgreSQL](applications-by-default.md#pretix-sold-21-of-20).

## PostgreSQL's regression suite

    make build && scripts/regression-suite

The script fetches the suite from Debian's source package. It runs each file through one member, and
on a plain server at `READ COMMITTED`, and compares the outputs byte for byte.

**136 of 221 files match,** at `0e0450ca` and in the default mode. After every file no member had stopped or healed itself, and
`interlock check` found the same schema and rows on all three. The other 85 are listed by their main
cause; many have a second.

In 59, a statement is refused, and what depended on it fails in turn:

| Refused | Files | |
|---|---|---|
| Foreign data, publications, subscriptions, security labels | 8 | `alter_generic` `fast_default` `foreign_data` `object_address` `publication` `security_label` `stats_ext` `subscription` |
| A permanent change that involves a temporary object | 8 | `alter_table` `copy2` `inherit` `join` `rangefuncs` `returning` `rowtypes` `temp` |
| `UNLOGGED` | 7 | `brin` `create_table` `gin` `gist` `identity` `sequence` `spgist` |
| Databases, tablespaces, access methods, rights to the server's files | 7 | `collate.icu.utf8` `create_am` `create_role` `database` `drop_if_exists` `psql` `tablespace` |
| Writing to system catalogs | 5 | `attribute_version` `create_view` `groupingsets` `join_hash` `merge` |
| `SERIALIZABLE` | 4 | `insert_conflict` `portals` `transactions` `vacuum` |
| A constant `ctid`; asking for a transaction's status by its local id | 4 | `tidrangescan` `tidscan` `txid` `xid` |
| `CLUSTER` of several tables, some forms of `CONCURRENTLY`, changes beside an invalid index | 3 | `cluster` `create_index` `indexing` |
| An index whose function needs the search path, or whose keys could outgrow a page | 3 | `alter_column_type` `brin_bloom` `brin_multi` |
| A value of a base type that nobody has vouched for | 2 | `create_type` `expressions` |
| Large objects | 2 | `largeobject` `privileges` |
| `EXPLAIN ANALYZE CREATE TABLE AS` | 2 | `matview` `select_into` |
| A schema change from a trigger | 2 | `event_trigger` `foreign_key` |
| A function with `SET role`; disabling a foreign key's triggers | 2 | `select_parallel` `triggers` |

In 26, something shows that SQL does not promise:

| What shows | Files | |
|---|---|---|
| Where rows lie: `ctid`, sizes, samples, statistics, order without `ORDER BY` | 9 | `constraints` `generated` `insert` `reloptions` `select_views` `stats` `tablesample` `tid` `updatable_views` |
| Another plan, for the same result. Probably because dead copies make tables larger; not traced for each | 4 | `index_including` `partition_aggregate` `partition_join` `plancache` |
| The trigger that captures rows, which also keeps a rule from turning a table into a view | 3 | `partition_prune` `rowsecurity` `rules` |
| What a pooled backend has loaded, compiled or prepared anew | 3 | `guc` `plpgsql` `rowtypes_alter` |
| The order of types in a notice | 2 | `collate` `dependency` |
| Our own tables in the catalog, and the deputy's rows in `pg_locks` | 2 | `lock` `opr_sanity` |
| Values are compressed anew; there is no database `postgres` | 2 | `compression` `prepare` |
| `pg_log_backend_memory_contexts` takes only a [real process id](../docs/differences.md#process-ids) | 1 | `misc_functions` |

**On PostgreSQL 18.6, 142 of 231 files match** (`make build PG=18 && PG=18 scripts/regression-suite`). Again no member stopped, and all agreed after every file.
These differ there and are not listed above:

| Cause | Files |
|---|---|
| Refused: foreign data, a tablespace, `EXPLAIN ANALYZE CREATE TABLE AS`, a trigger on logins, importing statistics | `copy` `create_table_like` `test_setup` `explain` `event_trigger_login` `stats_import` |
| The order of rows; what a pooled backend has prepared; an index's function runs once more | `generated_stored` `sysviews` `namespace` |

`scripts/regression-stress` uses the suite in two harder ways, and ignores the output. These results are of optimistic transactions, on an earlier build:

| | Result |
|---|---|
| `race`: files run through all three members at once | No member stopped, and all agreed after every line of the schedule. |
| `drops`: members are compared before tables are dropped, and not only after a file | No member stopped, and all agreed in 908 comparisons. |

## PostgreSQL's isolation specs

    make build && scripts/isolation-specs

The script runs every permutation that does not use `SERIALIZABLE` on one plain server, and on a group with `interlock.locking` on and
the sessions on different members. A permutation ends the same if each step gives the same rows or SQLSTATE, and the tables are equal.

**73 of 96 specs end as on one server.** That is 71 at `0e0450ca`, and two more that were run again after [a fix](bugs/holder-loses-to-a-lock-that-passed-it.md). In three of those, some step waits where the server's does not, or the reverse.
After every spec no member had stopped, and all agreed. The other 23 are listed by their main cause:

| Cause | Specs | |
|---|---|---|
| The spec looks at what belongs to one server: `pg_locks`, statistics, `ctid`, pruning, the queue of notifications. Some of these also use what is refused. | 6 | `async-notify` `eval-plan-qual` `horizons` `insert-conflict-specconflict` `partition-drop-index-locking` `stats` |
| A statement is refused: foreign data, a tablespace, `CLUSTER` of several tables, a change that involves a temporary or TOAST table, `DETACH ... FINALIZE` in a block. | 6 | `cluster-conflict-partition` `ddl-dependency-locking` `detach-partition-concurrently-3` `reindex-concurrently-toast` `tablespace-dependency-locking` `temp-schema-cleanup` |
| A transaction at `REPEATABLE READ` fails where the server lets it commit: its snapshot is older than its advisory lock, or than the removal of a key that it inserts, or a partition is being detached. It gets `40001`, or `23514` for a row of that partition. | 4 | `detach-partition-concurrently-1` `detach-partition-concurrently-4` `lock-committed-update` `partition-key-update-3` |
| Waiters for a table get it in another order, so the spec cannot go on. | 2 | `deadlock-soft` `deadlock-soft-2` |
| Two schema changes do not wait for each other at the statement. The second to commit gets `40001`. | 2 | `intra-grant-inplace` `type-ddl-locking` |
| An advisory lock gets `40P01`, where the server avoids the deadlock by reordering its waiters. | 1 | `deadlock-parallel` |
| A table without a unique index knows a row by all its columns, so `FOR KEY SHARE` blocks any `UPDATE`, and the spec cannot go on. | 1 | `multixact-no-forget` |
| A prepared statement reads its constant again after `ALTER TYPE`, where the server gives an error. | 1 | `rowtypes-alter` |

## Random SQL

[`interlock fuzz`](../tools/fuzz/README.md) has sent **1,064,272 statements** through three members at once, as ordinary
roles: writes, schema changes, settings, functions and extensions. 237,347 of them ran on a PostgreSQL built with
assertions. No member stopped. [The journal](random-sql.md) has the four alarms of that run, and the defects that earlier runs found.

A second generator covers more kinds of query:

    make build && SEED=101 scripts/random-sql

sqlsmith 1.4 writes statements over the tables that part of the suite leaves. All three members run
them at once, and commit them, one as a superuser.

**106,310 statements**, of which 8,131 committed changes, to 1.6 million rows. No member stopped, no
connection was lost, and all agreed after each of ten rounds. About half of the statements failed, nearly
all over types or privileges. Interlock refused 25: large objects, and writes to its own position. The
results of queries were not compared with a plain server's.

## Drivers and frameworks

These are part of `make test`, in `tests/groups/clients/applications.rs`, `node_libraries.rs` and `pgbench.rs`. All are unchanged.

| Software | What it does |
|---|---|
| knex 3.1, Lucid 21.8, Prisma 6.19 | Six sellers contend for one row through three members. Exactly the confirmed sales are stored. |
| psql, `pg_dump`, `pg_restore` 15 | Load a schema with partitions, an extension, row security and a materialized view; dump it, restore it into another group (also with `--jobs`, `--clean` or `--single-transaction`), and compare dumps |
| psycopg 3.1 | Binary values, automatic prepares and their `DEALLOCATE`, pipelines, `COPY`, named cursors, reported settings, notifications |
| asyncpg 0.27 | Type introspection, a cached statement across a schema change, cancel, its pool |
| JDBC 42.5 | Server prepares, batches, generated keys, savepoints, fetch size, `COPY`, query timeout, metadata, several hosts |
| node-postgres 8.16 | Named statements, several statements in a string, notifications, its pool |
| Django 3.2 | Migrations up and down with a concurrent index, the admin and its login, `select_for_update` on two members, `flush` |
| SQLAlchemy 1.4, Alembic 1.8 | Migrations up and down mixed with data, reflection, the ORM on two members, upserts |
| pgbench | Initializes and runs |

These were tried by hand, and [mishandle a commit that fails](../docs/applications.md#libraries-that-mishandle-a-failed-commit):

| Software | Under contention |
|---|---|
| knex 3.3 with `trx.commit()`, Lucid 21.8, Objection 4.4 with `transaction.start()` | With `interlock.optimistic` on: [confirm sales that have lost](bugs/knex-confirms-a-lost-commit.md) |
| psycopg 3.1 and 3.3, with a pipeline that fetches outside a block | With `interlock.optimistic` on: [lose their connection, or get out of step](bugs/psycopg-gets-out-of-step.md) if they have prepared nothing |
| pg-cursor 2.22, with a write outside a block | Hangs |
| Prisma 6.19 with its pg adapter | With `interlock.optimistic` on: [runs out of connections](bugs/prisma-6-runs-out-of-connections.md) |

## Hermitage

`tests/groups/transactions/hermitage.rs` runs 13 schedules with each session on a member of its own. By default they give PostgreSQL's results
at `READ COMMITTED`, except that no update is lost. Optimistic transactions get those of snapshot isolation:

| Anomalies | |
|---|---|
| G0, G1a, G1b, G1c, OTV, PMP, P4, G-single | Prevented |
| G2-item, G2 | Allowed, as by PostgreSQL's `REPEATABLE READ` |
