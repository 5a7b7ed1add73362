# No key depends on a name

**The problem.** Three faults were open, and had one root: a key was computed from a name, and a name can come to mean something else.

- [A row's lock](bugs/row-lock-is-keyed-by-an-objects-name.md) hashed the name in its `regclass` key, so a rename gave the row a second holder.
- [A row written during a concurrent build](bugs/row-written-during-a-concurrent-build.md) got an entry on some members only, since its writer and the build read the index's function by different search paths.
- Appliers had `public` on their path. A role that could only create there had its `lower(varchar)` called as a table's owner, and stopped every insert by raising an error.

Before them came about ten mended bugs of the same kind. Each fix computed the keys under one more path and compared them, and each was got round by the next tester.
That had grown to 1,090 lines in four files, and to a paragraph in the manual that nobody could follow.

## One path, and where to set it

| Option | Verdict |
|---|---|
| Compare under yet more paths | The open bug's entry lists three such ideas, and why each fails. |
| Set the path around builds only, as PostgreSQL 17 does | A writer would still check uniqueness by its own path, and the commit store the entry by another. That is the first of those bugs. |
| Set it around builds and writes | PostgreSQL has no hook around the making of index entries, and caches an index's expressions with functions inlined by whoever came first. A query would still look a key up by its own path. |
| Add `SET search_path` to the function at `CREATE INDEX` | It changes the user's definition, which the index's author may not own, and `CREATE OR REPLACE` would take it off. |
| **Set it around each call of a function on which an index or a partition key depends** | Chosen. |

`needs_fmgr_hook` keeps such a function from being inlined, and `fmgr_hook` sets the path as a `SET` clause would. Nobody has to list the places where keys are computed: autovacuum, parallel workers and
`VACUUM FULL` are covered by the same lines, and a query gets the same answer with and without the index, which PostgreSQL 17 does not ensure. A `RETURN` body that reaches no string body looks nothing up, and is still inlined.

PostgreSQL ends a function's own `SET` clauses *before* it calls the hook for the end of the call. A level of settings that we had begun inside theirs would then be ended twice, so with such clauses we share their level.

## What is refused

A function that needs `public` would pass `CREATE INDEX` on an empty table, and then fail every sale. Worse, `=` on `citext` would silently become that of `text`, and 'SOLD' no longer count as sold.

| Option | Verdict |
|---|---|
| Refuse every string body without a `SET` clause | Exact, and refuses the usual wrappers of `lower` and `unaccent`, which are fine. |
| Analyze the body under both paths | Exact for SQL. PL/pgSQL's expressions have no types until they run. |
| Try it on a made-up row | Misses every other branch, and all silent changes. |
| **Read its tokens, and look each name up** | Chosen. It may err both ways. A miss is an error with a hint, or the built-in meaning for everybody. A false alarm costs one `ALTER FUNCTION`, which the hint spells out. The built-in meaning [proved unsafe](bugs/fixed-path-changes-an-index.md), and is now an error too. |

The same reading decides, at each write, whether an index from an older build may be used. So nothing that is created later may change the answer, or it would stop sales:

- An object counts only if its owner has the rights of the function's, or of the database's. Otherwise a stranger's `public.if()` would stop a table.
  At first a stranger's object counted too if it was older than the function, but a stranger can rename an old one.
- A namesake of a built-in counts only if the function has values of its types. Otherwise every `=` would, once `citext` is installed.
- One that takes only built-in types must also be older. Otherwise `CREATE EXTENSION pg_trgm` would stop a checksum that uses `%`.

Age is the order of OIDs. Members could differ on it after a wraparound, and then one refuses writes that the others take.

## Older databases

Our first version refused writes to every table with a `reg*` key. The test that opens a stored group of format 5 has such a table and failed, rightly: an upgrade would have stopped sales for a rare bug.
There was already a way to leave a column out of a key, for comparisons that we do not know. Old keys now take it, and so do the rows of a table without a key, which the earlier attempt had left out.
That makes the refusal of new ones a matter of speed alone: under `regclass PRIMARY KEY` all rows would share one lock.

A function that needs a path has no such way out. It is not given the fixed path, so queries and the older log's `CREATE INDEX` mean what they did, and its table takes no writes until it is altered.
Having the migration add the clause was rejected: it does not know the writers' path, and members run it at different positions.

A group of de37ec2 was killed with such objects only in its log: a plain and a concurrent unique index, a partition key, a `regclass` primary key, and an index that exposes OIDs. All opened and agreed.
The last index was set aside, since appliers compute its entries, and came back with `REINDEX`.

The maintenance worker logged such keys at first. One run in a few lost that line, since a member drops what PostgreSQL prints before it serves. Now the member asks `interlock.keys_to_mend()` itself, as an operator can.

## What went, and what stayed

`two_paths.rs`, `author_path.rs`, the old `lookups.rs` and two thirds of `rights.rs` went. So did the limit of 256 paths, the steps through the log for a non-unique index that looks names up, and up to six readings of the table before a concurrent build.

- **The comparison of roles stayed** (`two_roles.rs`). A function can ask for `current_user` under any path.
- **`inlined.rs` stayed.** We expected to delete it. But domains' checks are still inlined, and calls on constants are still folded into a cached index.

The tests of the comparisons now expect the refusal, and then the right rows once the function has a path. Ten were renamed, because their names spoke of comparing or of the open bugs.

## What it costs

CPU time of PostgreSQL for each row, in microseconds. Release builds of de37ec2 and of this change, one member, writes without locks, three runs of each in turn on a very busy machine.
Each run inserts 20,000 rows under a unique index on `lower(v)` or a wrapper of it, and calls that on 200,000 values in a query. The new build has other changes too, so the first row is the control.

| The index's function | Insert, before | Insert, now | Query, before | Query, now |
|---|--:|--:|--:|--:|
| Built in | 16.1, 15.5, 16.5 | 14.7, 16.0, 16.3 | 0.7, 0.6, 0.7 | 0.6, 0.7, 0.7 |
| SQL, which was inlined | 23.5, 21.5, 29.7 | 30.6, 33.0, 30.7 | 0.7, 0.5, 0.6 | 4.9, 6.2, 6.4 |
| PL/pgSQL | 18.5, 16.1, 20.1 | 21.2, 26.2, 23.6 | 1.0, 1.2, 1.5 | 4.2, 4.8, 4.7 |
| PL/pgSQL, with another schema on the path | 23.9, 26.0, 28.1 | 21.8, 23.8, 26.7 | | |

So each call costs 3 to 6 µs more. We did not profile it, and take most of that to be the setting and resetting of the path. A scan that calls such a function for every row is four to twelve times slower.
A `RETURN` body that calls only built-in functions is still inlined. Only a writer whose paths used to be compared gains. We had guessed one or two microseconds.

## Limits

- A function's own `SET search_path` is believed, though a schema on it may gain an overload later. That is so in PostgreSQL too.
- A SQL function that is not declared `IMMUTABLE`, and that PostgreSQL accepts only because it inlines it, serves one index. A second is refused for the declaration.
- A query that spells out a SQL function's body no longer matches an index on that function, unless it has a `RETURN` body.
