# Trying to break it as an ordinary role

Someone who wrote none of it read the extension, the gateway, the replicator and the certifier
for whatever SQL could make members differ, or stop them. Each suspicion became a test on three members, in
`tests/groups/sabotage.rs`, and was run before anything was fixed. Of the first fourteen tests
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

## Known, and not fixed

None of these was reproduced.

- An extension's type that holds OIDs inside travels as stored. Nothing tells it from PostGIS's,
  so it cannot be refused. Only a superuser can install one.
- The limits on keys are not a proof. A GiST root that splits into many pages can still overflow, and
  its arithmetic can too, on coordinates near `1e308`. A long value can also enter one member's index
  through a deleted row that an old snapshot keeps alive during a build, or through `REINDEX` of an
  index that was left invalid for holding it.
- A concurrent index can still be valid on some members only: if its function reads a table that
  changes, or the step that sends the rows fails. Nothing that is replayed relies on such an index.
- A backend can use memory without bound, as in any PostgreSQL.
