# Trying to break it as an ordinary role

Someone who wrote none of it read the extension, the gateway, the replicator and the certifier
for whatever SQL could make members differ, or stop them. Each suspicion became a test on three members, in
`tests/groups/ddl/sabotage.rs`, and was run before anything was fixed. Of the first fourteen tests
thirteen failed, and of the next four all did. The existing tests and `interlock verify` had
caught none of these.

The certifier and the claims for rows and constraints gave nothing to reading. Nearly every
finding has one cause: **the origin succeeded because of something that does not travel.**

## What was found

| What a client did | What happened | Now |
|---|---|---|
| Updated another column of a row that a failed concurrent index cannot hold | The origin's update stayed on its page and needed no entry. Another member's did not, and it stopped on `division by zero`. | An unchanged entry for an invalid index may fail. |
| Copied a compressed value into a `STORAGE PLAIN` column | It certified, and did not apply. | `54000` at the origin. |
| Put two 5 kB values under a BRIN index from two members | Each fitted alone. The second certified, and did not apply. | `54000` past 4,000 bytes. |
| `SET quote_all_identifiers`, then deleted from a keyless table with a `regclass` | The row's identity was spelled differently, so it was missing. | Names have one spelling. |
| Stored a `regclass` from a schema that the table's owner cannot use | Appliers looked it up as the owner, and failed. | They look as the superuser, which runs no user code. |
| Refreshed a view of `regclass` values during a rename | The name was gone. | Shipped tables claim the DDL key, as rows do. |
| Indexed with an `IMMUTABLE` function that reads a setting or a table | All three stopped. | See below. |
| Built an index while another member had an old writer open | That member ended the writer, failed again on its own snapshot, and restarted. | Any failed batch gets three tries. |
| `ALTER DATABASE ... SET default_tablespace` | A restarted member's appliers took it over, and stopped. | The member's own connections ignore every stored setting, not a list of them. |
| `ALTER DEFAULT PRIVILEGES IN SCHEMA pg_temp_9` | The other two stopped. | Refused. |
| Found by bisection the deepest expression that parses | The replay starts deeper in the stack. The appliers stopped. | They get 256 kB more. |
| `ALTER COLUMN ... TYPE int8` on a `regclass` | Members silently differed. | The rows travel. |
| Wrote a table from an index function during background `ANALYZE` | It committed on that member alone. | The guard runs in background processes too. |
| `EXPLAIN ANALYZE EXECUTE` of a `SELECT INTO`; hash partitions on an enum; a trigger with an internal name; `UPDATE interlock.applied` under `pg_write_all_data`, inside `CREATE TEMP TABLE AS` | All accepted. | Refused. |
| Sent `COMMIT; SELECT ...` as one string, when synchronized | A stale read: the gateway thought the snapshot was already taken. | A string of several statements passes the barrier. |

A batch that is cancelled halfway was sent again and applied once, as designed. It now has a test.

By reading only: every client could make the gateway hold 256 MB of an unfinished message, or a
row that it never reads. Past a megabyte each, they now share a quarter of the member's memory.
Bytes count as they arrive, since reserving a declared length would let five bytes starve everyone.

## Functions that are not as immutable as they say

Weighed on paper. *Refusing* any that call a stable function would refuse the usual wrapper around
`unaccent`. *Leaving the index invalid* where the build fails does not cover `CLUSTER`, rewrites
or uniqueness. What decided it: a function cannot behave differently in a replay without first
calling something unrepeatable or reading a table, and the origin makes that same first call under
the object access hook. So the origin knows, and ships the rows with their entries.

Empty tables were not enough, because PostgreSQL calls functions on constants whenever it opens an
index to build it. In such a replay users' functions answer null. That brought a bug of its own,
seen on reading it again: the relation cache keeps the folded null, and a later `CLUSTER` in the
same transaction would have built a wrong index from it. The cache is cleared on both sides.

Two wrong turns, both caught by tests. Treating every OID below 16384 as a catalog refused writes
to an adopted table. And refusing such a function while a concurrent index is finished did not make
the members agree: the entries outlive the rollback, so the origin's worker found nothing missing
and marked the index valid. That refusal is gone.

## A second pass

The first left four suspicions open, and a test that dropped two concurrent indexes before it compared
members. Someone else wrote tests for them first. Six of seven failed; the seventh shows what must
still be allowed. Four failed only because a statement was accepted, so the stop that it could have led
to was argued from PostgreSQL's source, and not seen.

| What a client did | Before | Now |
|---|---|---|
| `CREATE INDEX CONCURRENTLY` with a function that reads its session | Valid on the origin alone. | The rows follow with their entries. The test compares those indexes again. |
| `CLUSTER ON`, `ATTACH PARTITION` or a parent index, after a local `REINDEX` had finished such an index | Accepted. | The origin computes the entries again, and refuses. |
| A change that sends every row, beside a failed index on `1 / n` | The commit was lost with `08007`. Nobody had suspected this one. | Refused. |
| Long keys in GiST or SP-GiST, or in a BRIN build | Accepted. | `54000`, column by column: a limit on the row would let two rows fill different columns. |
| Operator classes whose keys grow with the number of rows | Accepted. | Refused. |
| `'16400'::regclass`; `pg_temp_9` by an escape or the search path; a comment on an internal trigger | Accepted. | Refused. Names are now checked as PostgreSQL's lexer decodes them. |
| A range type with a user's `subtype_diff` | By reading: GiST would have called it in an applier, with the applier's rights. | Refused. |

Rejected on paper: building every index that calls a user's function the blocking way. It is simpler,
but `unaccent` wrappers are common, and each would pause all writes. Sending the rows also for a function
that only reads a table was rejected too: every member has that table, so its workers mostly succeed.

## A third pass: the known gaps

The second pass left a list, none of it reproduced. Each item got a test first, in `extensions.rs`,
`unfit_entries.rs`, `schema_races.rs` or `compatibility.rs`. The worst was no theory: **an ordinary
role could stop the members with two boxes.**

| What a client did | Before | Now |
|---|---|---|
| Put a box at `x = 1e200` through one member, and one at `y = 1e200` through another, under GiST | Each fitted alone. The area around both overflowed in the appliers, and the commit got `08007`. | It commits, and the index is set aside. |
| The same under an exclusion constraint | The same. | Likewise, and that member refuses new rows, which it could not check. |
| Let a long key into one member's BRIN index by `REINDEX`, then wrote a shorter one | That member stopped. | The index is set aside. |
| Built an index that fails on one member only | That member stopped. | It is left invalid there. |
| Stored a value of a base type that is an OID underneath | Accepted. | Refused, unless someone vouches for the type. |
| `CREATE EXTENSION` while one member lacked the files | Accepted. | Refused. A member that was away names the file, and waits for it. |
| `CREATE EXTENSION` where members' default versions differ | 1.6 on one member and 1.8 on another, silently. Nobody had suspected this one. | The version travels. |
| Changed the schema while a concurrent index sent its rows | `57014`, with a promise that the index would become valid. It never would. | `57014`, and the advice to drop it. |
| Committed a row after its index's function was replaced | `22012` | `40001` |
| Loaded `regclass` values beside `CREATE TRIGGER`, as `pg_restore --jobs` does | `40001` | Commits. |
| `DEALLOCATE` of an unknown name | Succeeded. | `26000`, if it is a simple query by itself. |
| Described a statement whose result had changed, or one without rows after a `40001` | No ParameterDescription; `25P02`. | As PostgreSQL. The fuzzer no longer overlooks the first. |

One more test sets indexes aside and mends them under load, while readers compare index and table.
All choices below were weighed on paper.

**Indexes.** More limits at the origin would have been a third list that is no proof. An index is only
derived data, so a member can do without one. A subtransaction for every entry would tax every batch,
so only a batch that has failed once gets them. The index is marked when its table is closed: doing it
at once would advance the command counter under the rows being applied. A full disk or a damaged page
is not blamed on the entry. Workers could retry invalid indexes on a timer, but each try scans the table,
so they try once, and again when someone runs `REINDEX`. The first test failed once because such a try
succeeded: GiST breaks ties at random, and its boxes had no area.

**Types.** A type's binary form is no cure, since even an array's holds an OID. Its text form is what
dumps rely on, but it can depend on settings or name an object that is gone, and then an applier fails.
So an unknown type is refused. PostGIS and pgvector are on the list by what is known of their formats;
neither was tested.

**Extensions.** Waiting for every member's answer would let one that is down block a migration, so a
majority must answer, and any refusal counts. A member that lacked files used to count as damaged after
three tries, and fetch a database that needed the same files.

**`DEALLOCATE`.** Only the gateway knows the protocol's names, and only the backend knows SQL's, so the
gateway adds a remark to the statement. Covering strings of several statements would mean searching
every query for the word.

## A fourth pass: kept executors

Someone who did not write `executors` read it beside what PostgreSQL does to start and end each kind
of node. Three suspicions failed as tests, in `executors.rs`. **The first two are everyday SQL.**

| What a client did, in a prepared statement or PL/pgSQL | Before | Cause |
|---|---|---|
| Ran a `LEFT JOIN` again, with a row that has no match | `XX000` | Parking cleared every slot, also the row of nulls that the join fills only once. The test's join always matched. |
| Ran a `FOR UPDATE` again that had stopped before its end, as `SELECT INTO` and `LIMIT` do | `XX000` | The last locked row stayed pinned, in a slot that is not in the executor's list. |
| Inserted under a `CHECK` whose SQL function says `'now'` | `23514` for a good row | An inlined function passes no object access hook, so its first reading was kept. Now such an executor is not. |

By reading only: a new owner of the database changes what `pg_database_owner` may call, so that now
makes executors stale too. Recursion, suspended portals, row security on a shared backend, partitions,
domains, `pg_stat_statements`, `auto_explain` and a pool large enough for huge pages got tests, and
passed. Foreign-key queries are never kept.

Since reading had missed these once, the statements of 24 files of PostgreSQL's regression suite were
prepared after the fixes and run three times each, with nested loops favoured. Of 5,142, eight differed
between runs, all through a sequence. That was done once, by a script that was not kept.

**Do the tests bite?** Eight guards were taken out in turn, and five went unnoticed. Three of those
now have a test: a revoked function, `set_config` on a shared backend, and a temporary table. Two still
have none. Checking table rights on resuming repeats what staleness already ensures. And no test was
found that fails without news of relations, since most such news discards the plan as well. (Both have
[a test now](checks-that-can-fail.md).)

Read without a finding: `memory`, `small_tables`, setting indexes aside, turns that end with their
write set, and vigils. One wrong guess: that a removal which never commits could shut a member out.
Only a committed membership is ever in force.

## Known, and not fixed

- A build in a replay meets rows in that member's order, so GiST could overflow there and not at the
  origin. For a constraint, a partitioned table, `CLUSTER` or a rewrite, that stops the member until it
  has copied another's database. If it happened on all, the group would stop. Not reproduced.
- `ATTACH PARTITION`, `CLUSTER` or a parent index stops a member that has set an index of that table
  aside and cannot finish it, while the origin has it valid. It copies another's database. Not reproduced.
- An index can be valid on some members only. That changes plans and not answers, and `interlock check`
  reports it.
- A backend can use memory without bound, as in any PostgreSQL.
