# Sessions on pooled backends

**Problem.** A client has a backend only for a transaction, and every replicated commit is a rollback
in that backend. Both lose what PostgreSQL keeps for a session. Poolers answer with a list of things
not to use; we want applications to run unchanged.

## Settings

All alternatives were rejected on paper.

| Option | Why not |
|---|---|
| The gateway watches for `SET` and replays it | Misses `set_config`, functions and savepoints. |
| Follow ParameterStatus | PostgreSQL 15 reports 13 settings, and `search_path` is not one. |
| Pin whoever sets anything | JDBC and Django set something on every connection. |
| **Read PostgreSQL's table of settings at commit, if the transaction may have touched it** | Chosen. It needs the layout of `guc_tables.h`, and lowers a setting's source to take back a default, for which there is no API. |

Startup options and `ALTER ROLE ... SET` travel as defaults, not as `SET`s, or `RESET ALL` would lose
them; asyncpg's pool sends that after every use.

Cost, with `pgbench -M prepared -c16 -T2` through one member of three (`dev up --small`, release).
The machine was shared and busy (load average about 40 on 32 cores), so only large gaps mean anything.

| One statement a transaction | Three runs, transactions/s |
|---|---|
| `SELECT 1` | 53,400 / 67,600 / 65,900 |
| `set_config(..., true)`: the table is read, nothing changes | 63,400 / 53,900 / 64,400 |
| `set_config(..., false)`, a value for each client: backends adopt as clients move | 54,500 / 50,900 / 53,800 |
| `INSERT` | 7,800 / 8,100 / 5,300 |
| `INSERT` with a serial: `lastval` travels each time | 8,800 / 7,600 / 6,200 |
| `pg_notify` | 6,000 / 6,700 / 5,300 |
| `pg_advisory_xact_lock`, uncontended: two trips through the log | 2,600 / 2,500 / 1,700 |

## Temporary tables

Keeping both would mean capturing temporary rows and DDL and redoing them after the verdict, in a step
that could fail after the commit. We refuse instead, unless the rollback and a commit would leave the
same thing. That test admits the common case, a staging table `ON COMMIT DROP`, for free.

## NOTIFY

A notification is a change, raised by each applier. But PostgreSQL merges equal notifications within a
transaction, a batch is one transaction, and within it write sets are reordered. Making payloads unique
and stripping them in the gateway would collide with the 8,000-byte limit and not restore the order. So
a write set that notifies is applied alone. With 16 clients that cost little (above). What a stream of
notifications costs a group at full load was not measured.

No hook sees a built-in function's arguments. Patching `fmgr_builtins` means writing to a read-only
page, so the install script replaces the rows of `pg_proc` instead.

## Advisory locks

They were refused at first. Then, on paper:

- **Only claim the lock's key at commit.** Safe for data, but `pg_try_advisory_lock` would say yes on two
  members, and that is how applications elect a leader.
- **A replicated table of holders.** Releasing is then a commit, which cannot be made from an abort
  callback or by a backend that has crashed.
- **Holds in the certifier, each tied to a socket.** Chosen: closing a socket can be done from anywhere.

The claim stayed as well. `BEGIN; SELECT pg_advisory_xact_lock(1); SELECT ...` is right under READ
COMMITTED, but here the snapshot is taken before the wait. With the claim that ends in `40001` instead of
a silent duplicate. The argument is in `crates/extension/src/session/README.md`.

## What went wrong

| Bug | Caught by |
|---|---|
| After `SET TIME ZONE ...; INSERT ...` the driver was told of the new zone one statement late. With `client_encoding` it would have garbled text. | The psycopg test |
| `GRANT`, `ALTER TYPE` and `ALTER FUNCTION` on a temporary object were silently lost in a replicated transaction. We had assumed that every change shows in a lock or in `pg_depend`. | Trying odd statements by hand |
| A misspelled `SET interlock.consistancy` succeeded and did nothing. | The same |
| One client's `statement_timeout` applied to the next client's adoption, and its `idle_session_timeout` to the pooled backend. | Reading `postgres.c`; never seen to fail |
| `pg_restore --jobs` passed once and then failed: its `BEGIN; TRUNCATE; COPY; COMMIT` lost to another worker's DDL. All DDL conflicted with all DDL, and `pg_restore` does not retry. For a few commits the test tolerated that; since named indexes, constraints and `TRUNCATE` stopped conflicting across tables, it requires success again. | The dump test |

`examples/book_seats.py` booked 12,000 seats while two members of three were killed in turn, six times
each. Six commits went unanswered, `interlock.outcome` said `committed` of each, and every passenger had
exactly one seat.
