# Random SQL, and PostgreSQL with assertions

A new user found a dozen ways to stop the group in an hour, after four reviews of our own. Our tests sent
only SQL that we had thought of. [`interlock fuzz`](../tools/fuzz/README.md) sends combinations that nobody has.

## Why another generator

| Option | Why not |
|---|---|
| sqlsmith, in `scripts/random-sql` | It writes deep queries, but no schema changes or settings, and 8% of its statements changed a row. |
| `schema_fuzz.rs` | Fifty templates over four names and integer columns. Most statements fail. |
| A generator in Rust, with a model of the schema | Six sessions race to change the schema, so the model would have to know who won. |
| **A grammar in text files, which picks objects from the real catalog** | Chosen. A new kind of statement is one line, and about 80% succeed. |

The first two stay, because neither is subsumed. sqlsmith tries expressions and functions that our grammar lacks.
`schema_fuzz.rs` has nine sessions collide on four names, and checks that every background build ends.

## The oracle, and where we got it wrong

We began with the obvious four checks: no member stops, all are identical, constraints validate again, and
`pg_amcheck` is clean. They have a blind spot here. The origin rolls back and applies like every other member, so a
change that capture misses leaves all members identical and wrong. So one session also runs alone, and the database
just before its `COMMIT` must equal the database just after. That check has found no defect yet. Each check has a
test in which it fails on planted damage.

Plain PostgreSQL 15.20 is the control, for whole rounds and for replays. It showed these to be PostgreSQL's own, and the
grammar now avoids them or the oracle accepts them:

- A foreign key is marked valid over rows that break it, if the table forces row security, or if a new column takes
  its default from a domain.
- A cascade from a `float8` key to an `int` rounds 0.1 to 0, and leaves an orphan.
- An SP-GiST index on text ignores a case-insensitive collation.
- `amcheck` fails on a key that fits its index only while compressed.
- Several ordinary failures have the SQLSTATE of an internal error.

One alarm was the tool's: its driver returns from `COPY` before the commit, so a row arrived during a
commit that was supposed to be alone. And one was a real difference that we only documented: a `regtype` or an `aclitem` whose object is
dropped later shows each member's own OID.

## What it finds in 0773710

| Defect | Seen as |
|---|---|
| A partition bound cast from a `regclass` | Schemas differ |
| `RESET` of a setting loads the library that its prefix names | All members stop |
| `ALTER ROLE ... SET transaction_isolation` | All members stop |
| A generated column from a function that is wrongly declared immutable | Members differ silently, and stop at the next update: a row is missing |
| A unique index whose predicate calls such a function | A member stops: it cannot build the index |

About one round in ten failed there, in roughly 130 rounds with successive versions of the grammar. We knew most of these defects when we wrote the grammar,
so this shows that the oracle can fail, and not that the grammar would have guessed them. It did **not** find the double
sale, or the duplicates under a case-insensitive collation. Those need two writes within a millisecond on a rare kind
of table, and the result must last until the end of the stage. Races of that kind are the job of `interlock verify`.

## New defects

**`SET STORAGE` and a trigram index stopped a majority for good.** PostgreSQL copies a column's new storage to its
indexes, even where the key's type must be stored plain. `pg_trgm` then crashes, but only in an index with inner pages.
On one server that is a restart. In a group the origin's index can be one page while the others' are larger, so the row
commits, and their appliers crash each time they try it. We had assumed that what did not crash the origin crashes
nobody. The extension now gives such keys their storage back. Refusing the statement would have been simpler, but it
works in PostgreSQL for other key types. The assumption itself stands for any other crash in an index that depends on its shape.
*Cost to a sale:* none.

**`ALTER ROLE ... RESET ALL` left members different.** PostgreSQL lets an ordinary role reset only settings that its backend
knows, and it knows `plpgsql.check_asserts` only once PL/pgSQL is loaded. We loaded the origin's libraries in a replay, and
assumed that having more was harmless. It showed only with a member that had just restarted, which no test of
settings had. Sending the resulting list would have lost a concurrent `SET`, since those do not conflict. So the names
that the origin knew travel, and the replay hides all others. *Cost to a sale:* none.

**A compressed field inside a composite.** A composite keeps a field as it was in the table that it came from, and
travels expanded. We measured only the outer value. So a row certified and fitted no page, or made an index invalid
on every member. Our tests of sizes used only plain columns. The origin now measures the value as an applier will
rebuild it. *Cost to a sale:* none, unless it writes a composite, or an array of a user's type, into an index or a `PLAIN` column; that value is then taken apart once more.

**A cancelled schema change left its backend refusing every write.** The oracle missed this one: we saw an odd refusal,
607 times, in the list of errors. Six functions that walk PostgreSQL's trees were guarded for calls from C, and
we also called them from Rust. An error in them then jumped over our frames, and a flag that a destructor should have reset stayed set, in a
pooled backend. They are now entered through `backend::walk`. The test aims a stack overflow at them, since a cancel
cannot be aimed. *Cost to a sale:* one `sigsetjmp` when a write is planned, and one for each plan in a convoy. We have not measured that.

## PostgreSQL with assertions

Two assertions fired at once on 15.20 configured with `--enable-cassert`. We set the clock of a replay, and of a convoy's
riders, with a function meant for parallel workers. And we peeked at the client's next message without announcing a read.
Neither did harm in an ordinary build. With both mended, 345 of the group tests ran on that build, and no assertion
fired. Two of them failed: one for want of its Node driver, and one that also timed out on an ordinary build at the time.

## The long run

At commit e6e91e0, with all the fixes above: eight groups of three side by side, for 24 minutes on a busy machine.

| | |
|---|--:|
| Rounds | 213 |
| Generated statements, not counting `BEGIN`, `COMMIT` and savepoints | **1,064,272** |
| of which on PostgreSQL with assertions | 237,347 |
| of which drawn as schema changes | 190,921 |
| Share that succeeded | 83% |
| Commits compared with what their transaction saw | 23,513 |
| Constraints validated | 46,464 |
| Checks that could not be made | 638 |
| Stages with a member away | 171 |

No member stopped, and no assertion fired. Four rounds failed, and for each we changed the tool and not the server:

| Seed | Finding | Why it is not a new defect |
|---|---|---|
| 24015 | An SP-GiST index missed rows under a case-insensitive collation | Plain PostgreSQL does the same. |
| 25019 | An `aclitem` differed between members | Its role had been dropped. This is a real difference, now documented. |
| 27022 | `XX000` | That is how `hstore` rejects its input. |
| 20021 | A foreign key from a `timestamptz` to a `timestamp` did not validate | That comparison depends on the session's time zone. The orphan was written in New York's and checked in UTC. A replay did not repeat it, but such a key breaks in plain PostgreSQL too. |

So about one round in fifty raised an alarm that was not a new defect, and rarer kinds surely remain. `make test` runs
6,000 statements. If it fails, it leaves the log: replay that on plain PostgreSQL before suspecting either side.

The new defects came from the 300 or so rounds before this run, on commits of the same day, each after tens of rounds.
So a clean run of this length says that what is left is rarer, or outside the grammar. The grammar has no superuser,
event triggers, custom operator classes, or parameters in the extended protocol.
