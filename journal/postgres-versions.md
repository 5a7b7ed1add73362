# PostgreSQL 15 to 18

**The problem.** Interlock ran only on PostgreSQL 15, whose support ends in November 2027. Against 18 the extension had 40 compiler errors, and
[a list of what would compile and be wrong](generated-declarations.md). `b1fc1ab` had done a port once, on older code. We took its wrappers and tests where they fitted, and read the rest against the source of 15.20, 17.12 and 18.6.

## One executable, and one version in a group

| Option | Verdict |
|---|---|
| A whole build for each version | Compiles the workspace four times, and no executable could ever run `pg_upgrade`. |
| The version in the settings | They could disagree with the data after a restore or a transfer. |
| **One executable, an extension for each version, and the version from `PG_VERSION`** | Chosen. A test checks that a group runs the version that was asked for, or the suite could pass on 15 twice. |

`b1fc1ab` let a newcomer take its donor's version, and let versions mix during an upgrade. We refuse instead: the donor's offer names its version, and the recipient declines before it gives up anything.
**Mixing needs two changes that we did not make,** since they would change how stored commands are read. An `aclitem` travels in its native width, which doubles in 16. And OIDs from 10000 to 16383 travel as numbers,
though each version's `initdb` gives them out differently.

## What compiled and was wrong

Beyond the earlier list:

| Since | What changed | What would have happened | Found by |
|---|---|---|---|
| 16, 18 | `pg_auth_members` and `pg_constraint` gained columns in front | A schema change's footprint read them by number, and would have claimed the wrong role, or no table. | Comparing the headers |
| 16 | A view stays in the range table as a subquery | A key function that reads a view was refused for exposing an OID. | A test |
| 17 | `REINDEX` fires event triggers | It commits on one member, where the trigger's rows would have stayed. It now fires none. | Reading |
| 17 | Backends are numbered from 0 | The first would have had the deputy's slot. | Reading |
| 17 | Pages may be written with `pwritev` | The highest LSN written would have missed them. | Reading |
| 18 | `NOT NULL` has a made-up name, unique in its schema | Two migrations could have been given the same. We claim it only for such constraints, since a replay compares digests with those of older logs. | Reading |
| 18 | Functions in SQL stay parsed | A client would have got the body as another's `standard_conforming_strings` had read it. | Reading |
| 18 | `GROUP BY` has an entry in the range table | A `ctid` or an OID would have passed through it unseen. It has no test. | Reading |
| 18 | Workers do the reading | An applier that waits for a stopped worker would never have counted as hung. It has no test. | Reading |

**Placeholders** were the one hard part. From 16 on the settings are in a private hash table, and only `MarkGUCPrefixReserved` removes one, which then forbids the name. PostgreSQL's own list of them sorts 400 records at each call, and we ask in every transaction.
The table's memory context has its name as an identifier, and that name lies right after the table's record. So `compat/private_tables.rs` finds it, at a distance measured on a table of our own. What walking it costs a sale was not measured.

Protocol 3.2 allows long cancel keys but does not need them. `b1fc1ab` gave 32 bytes. We accept 3.2 and keep four, which changes no message between members.

## What was run

| On 18.6 | Result |
|---|---|
| 1,366 tests of groups, at the first try | 55 failed. Two showed faults of ours. Four lacked Node's packages. One of `verify`'s did not provoke its race on a busy machine. The rest spoke 15's dialect. |
| The regression suite | 142 of 231 files match. No member stopped or differed. |
| About 340 tests of schema changes, on a server with assertions | See below |

The tests took 18,400 s added up, at a load of about 100 on 32 cores.

## What we got wrong, and what is open

- The sample that checks the lexer had a Unicode string, so a server without `standard_conforming_strings` did not start, on 15 too.
- We took a failing `DETACH ... FINALIZE`, after the parent has gained a column, for our fault. A backtrace showed 18's own `RemoveInheritance`.
- conda-forge's programs cannot be moved, unlike Debian's. The package has `micromamba` unpack them for their place, and one test rewrites their paths.
- **Open:** with assertions, 18 trips on `resetXmin || MyProc->xmin == 0` at some commits, as in `a_table_is_written_on_every_member_while_its_unique_index_is_built`. Something of ours sets `xmin` again after the transaction has left the list of running ones.
  By reading, that only holds vacuum back until the backend's next transaction ends. We did not find the cause, nor try 15. The other assertion that trips is PostgreSQL's own: an `EXCEPTION` block in a deferred trigger.
- **Open:** 18 does not tell the executor's hook that a query runs only once. We infer it, except in a function in SQL. There a `SELECT ... FOR` that has waited is not run again, so its transaction may get a `40001` that 15 would spare it.
