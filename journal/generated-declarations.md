# PostgreSQL's symbols from its headers, and what is left for 16 to 18

**The problem.** The extension declared 91 of PostgreSQL's functions and variables by hand, and had copied thirteen of its structs. No compiler checks those, so a port could compile and be wrong:
`_bt_getroot` gained an argument in 16, and `RangeVarCallbackOwnsTable` is gone from 17, and both compiled.

| Option | For | Against |
|---|---|---|
| Keep them by hand, one set for each version | No new step in the build | Nothing is checked |
| A shim in C | Macros come for free | A second language, and each function is still declared twice |
| **bindgen over the server's headers,** for what pgrx lacks | Every call and struct is checked. pgrx's build has compiled bindgen already. | A list of names in `build.rs` |

The third was built once, in `b1fc1ab`, and is taken from there. On 15 it found no declaration that was wrong. The list has one name a line, so that two changes seldom conflict.
Two things are in no header and stay by hand: the lexer's entry point, and the queue of notifications. Some 80 OIDs and column numbers are still written as numbers, though `pg::sys` has names for most.

The same commit's test of the layers came along. It found 88 imports that run upward. They are listed, and the test fails for a new one and for a listed one that has gone, so the list stays true.

## Where the port stood

It has been [done since](postgres-versions.md). This is the list that it began with.

**Nothing runs on 16, 17 or 18.** `make check-port PG=18` compiles the extension against conda-forge's headers, and every other target refuses such a `PG`. The member's side, which finds an installation and
the extension for it, is not ported.

Against 18.6 there were 93 errors. Moving files, ownership, processes, scans and `COPY` into `pg/compat` left 40. Against 16 there are 20, and against 17 there are 24. Those wrappers are compiled for the later versions, and have run only on 15.
We left the locks and the snapshots alone, which were being rewritten, and every place where mending the compiler's error alone would hide a fault.

| Does not compile on 18 | What it needs |
|---|---|
| `compat::update_version`, `locks/heap.rs` | From 16 on a HOT update may need a BRIN entry. Only adding the argument would have appliers leave summaries stale, and queries miss rows. |
| `session/placeholders.rs` | It rebuilds and frees 15's array of settings, which is a hash table from 16 on. Only adding the argument risks corrupting memory. |
| `compat/listeners.rs` | Another layout from 17 on. It used to compile, and would have failed every applier that notifies. It now stops the build. |
| `session/compiled.rs` | 18 moved the cache of compiled functions out of PL/pgSQL. Check that it still never frees a record. |
| `hooks.rs` | 18 no longer tells the executor's hook that a query runs only once. |
| `bitmap_scans.rs`, `read_committed.rs`, `tuning/wal_writer.rs` | The method that it wraps, `GetOldestSnapshot` and the writer's latch are gone. |
| `compat/own_locks.rs`, `compat::lock_beside`, `locks/{users,upsert,values}.rs` | Fast-path slots come in groups, lists have another type, and three calls have new arguments. |
| `claims/{fences,named_tables,outdated_plans}.rs`, `sequences/mod.rs`, `local_ids/system_columns.rs` | Rights have 64 bits, and have moved from the range table to `RTEPermissionInfo`. |
| `record/contents.rs`, `replay/settings.rs`, `local_ids/activity.rs` | A callback, two groups of settings and a function were renamed. |

These compile, and would be wrong. They come of reading, most of them from the port in `b1fc1ab`, whose `journal/porting.md` has the details.

| Since | What | What would happen |
|---|---|---|
| 16 | Settings that are not at their defaults are on a list, and their strings in a memory context | Changing a source or a string corrupts memory |
| 16 | A marker in `COPY`'s data can ask for a default | It must draw through our `nextval` too |
| 16 | An `aclitem` has 64 bits | Members of two versions cannot read each other's |
| 16 | `CREATE ROLE` gives its creator a membership | It conflicts with all else that the creator runs. `record/escalation.rs` is then needless, but for the roles that reach the machine. |
| 16 | An OID with a leading zero is octal | `'040011'::regclass` passes the check for objects that are named by number |
| 16 | The lexer's state is in no header, and its numbers for operators and keywords are promised by none | `compat/parser.rs` should lex a sample at the start |
| 17 | BRIN keeps pages pinned between entries | Appliers and kept executors leak pins |
| 17 | `SET EXPRESSION`, `transaction_timeout`, `MAINTAIN`, login triggers | Each needs its own care. `compat::owns_relation` would refuse a role that may reindex. |
| 17 | Builds run with `pg_catalog, pg_temp` | Nothing any more: [ours do too](keys-and-names.md) |
| 18 | `pg_index` has a TOAST table | Writing it needs a snapshot, which some steps of a concurrent build lack |
| 18 | `CHECK` says whether it is enforced, and `NOT NULL` can be not valid | A detach's constraint is not enforced, and a replay leaves one not valid |
| 18 | A primary key `WITHOUT OVERLAPS` is a GiST index | A scan passes for the look-up of one row |
| All | `initdb` gives out the OIDs from 10000 to 16383, differently in each version | `'english'::regconfig` travels as a number, and means something else |
