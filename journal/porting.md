# Porting the extension to PostgreSQL 16, 17 and 18

The extension was written against 15, and reaches well beneath PostgreSQL's interfaces. It declared 65 functions by hand, mirrored eleven structs, and knew
catalogs and their columns by bare numbers. No compiler checks any of that, so a port could compile and be wrong.

## First, let the compiler see everything

| Option | For | Against |
|---|---|---|
| Keep declarations by hand, with one set for each version | No new step in the build | Nothing is checked. `_bt_getroot` gained an argument in 16, and would have compiled. |
| A shim in C | Macros and private structs come for free | A second language, and each function is still declared twice |
| **bindgen over the server's headers**, for what pgrx lacks | Every call, struct, OID and column number is checked. pgrx's build has compiled bindgen already. | A list of names in `build.rs` |

We took the third. It needed no C: the few macros that matter are constants, which `headers.h` has the C compiler evaluate. The lexer's entry point is in no header that
16 installs, so it stays declared by hand, and the server lexes a sample when it starts.

Against 18 the compiler then found 73 errors, where it had found 38. Some of the growth is the extension's own.

All differences are in `pg/compat/`, under `cfg(pg_before = "17")` and the like. We preferred that to a module for each version, since most wrappers differ in one line.

## What compiled and was wrong

We compared the source of the internals that we rely on, function by function, across 15.19, 16.15, 17.11 and 18.6. Then we ran the tests and PostgreSQL's regression
suite on an 18 that was built with assertions.

| Since | What changed | What would have happened | Found by |
|---|---|---|---|
| 16 | A HOT update may change a column of a BRIN index. | An applier would have left the summary as it was, and queries would have missed rows. | Reading |
| 16 | Settings that are not at their defaults are on a list, and their strings are in a memory context. | We change a setting's source, and replace a string. Either would have corrupted memory. | Reading |
| 16 | `COPY` keeps its defaults by column, and a marker in the data can ask for one. | The marker would have drawn identity values that other members draw too. | Reading |
| 16 | An `aclitem` has 64 bits. | Members of different versions could not have read each other's. It now travels in the 32 bits of 15. | Reading |
| 16 | `CREATE ROLE` gives its creator a membership. | That counted as a change to the creator, so it conflicted with all else that the creator ran. | A test that hung |
| 16 | An OID with a leading zero is octal. | `'040011'::regclass` passed the check for objects that are named by number. | A test |
| 17 | BRIN keeps pages pinned between entries. | Appliers and kept executors would have leaked pins, or used them after a rollback. | Reading |
| 17 | `SET EXPRESSION` rebuilds indexes and constraints. | It would have lacked the care that a change of type gets. | Reading |
| 17 | `transaction_timeout` | One client's could have ended the next client's backend, and the server's could have ended an applier. | Reading |
| 18 | `pg_index` has a TOAST table. | Writing it needs a snapshot, which some steps of a concurrent build lacked. | An assertion |
| 18 | A `CHECK` must say that it is enforced. | The one that a concurrent detach leaves behind would not have been. | An assertion |
| 18 | `NOT NULL` is a constraint that can be not valid. | A replay skips validation, and would have left it not valid. | An assertion |
| 18 | A slot of nulls stands for a missing `OLD` or `NEW`, and is filled once. | A kept executor clears all slots after a run. | Reading |
| 18 | A primary key `WITHOUT OVERLAPS` is a GiST index. | Its `&&` has the strategy number of a B-tree's `=`, so a scan could have passed for a look-up of one row. | Reading |

One thing was wrong on every version. OIDs from 10000 to 16383 are given out by `initdb`, and differ between major versions. We sent them as numbers, so `'english'::regconfig`
would have meant something else on a member that had been upgraded. Only OIDs below 10000 now travel as numbers. A test records the keys of rows of many types, and runs on every version.

What we feared most needed no change. A commit in place rests on `CommitTransaction` reading its state afresh after the callback, and all four versions do. Kept executors
needed three small resets. The layout of the per-transaction statistics is the same. Asynchronous I/O never shows: we read pages with `ReadBuffer`, and end scans with their own functions.

## A violation that was PostgreSQL's

On 18, the test of constraints under random writes let two overlapping ranges commit, in 3 of 29 runs. We suspected our claims. But the older row had been there for hundreds of commits, and on one member
`pageinspect` showed five index entries of live rows marked dead. A GiST scan that restarts, as the inner side of a join does, keeps the offsets of the dead entries that it saw in the root. If the root has split meanwhile, it
marks those offsets in a leaf. PostgreSQL mended that in August 2026, and 17.12 has the fix, but 16.15 and 18.6 do not. We already wrapped GiST's handler, so we apply the same fix there on every version.

## New features

Most needed nothing, because rows travel and not statements. `tests/groups/data/newer_features.rs` compares them with one server.

- **A key `WITHOUT OVERLAPS`** counts as an exclusion constraint that foreign keys can refer to, and not as a primary key. As a primary key, its row key would have left the range out,
  and all periods of one id would have conflicted. A foreign key over a period locks every parent that it needs, so its claims were right already.
- **Login triggers are refused.** PostgreSQL fires one when a backend starts, and our clients share backends. Firing it when the gateway opens a session was the alternative. But such a trigger usually
  writes a row, and the gateway cannot commit in the middle of a login.
- **`pg_restore_relation_stats` and its kin are refused**, as direct changes to a catalog. Statistics are each member's own, and restoring them on one would leave the others without.

## Where we left a difference

- From 17 on, PostgreSQL builds an index with the search path `pg_catalog, pg_temp`. The entries that we send are still computed with the table's schema and `public` on the path as well. The
  narrower path would make an `INSERT` fail where PostgreSQL's succeeds, and members of different versions would compute differently.
- 18 no longer tells the executor's hook that a query will be run only once. We infer that, except in a function in SQL. [Known defects](../docs/known-defects.md) has the consequence.

## What we got wrong

- To give `pg_index` its snapshot we first pushed the catalog snapshot, so as not to fix the transaction's. A user's function in an index's predicate then ran a query under it, and tripped an assertion.
- One assertion that we hit is PostgreSQL's own: an `EXCEPTION` block that catches an error during `COMMIT`. A deferred trigger trips it on a stock 18.6 too. It keeps two tests from passing on a build with assertions.
