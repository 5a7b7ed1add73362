# After a pipeline has lost at its Sync, psycopg 3 gives each statement an earlier one's result

**State:** mended

**Scripts:** `clients-psycopg-executemany-gets-out-of-step.py`

**Found by** an independent tester of clients and connectors.

**How it showed.** Three clients with `autocommit=True` sold from one row with `executemany(returning=True)`, in psycopg 3.1.7 and 3.3.11. Of 900 calls, 5 to 8 were confirmed and not stored,
2 to 4 got `40001` and were stored, and 64 to 86 returned another statement's row. The first sign was `cannot exit pipeline mode while busy`, or an `IndexError`, and the programs kept their connections.

**Cause.** psycopg sends a Flush, takes all the tags, and only then sends the Sync that commits. So does a `pipeline()` block without `BEGIN` that fetches last. If that commit fails, the Sync
gets an error and ReadyForQuery. libpq makes two results of those, and psycopg takes one for each request. PostgreSQL does the same to it with a deferred constraint, but never for a rival.

**Mended in part.** When a Sync fails straight after a Flush, a session that psycopg has prepared a statement on gets the error, and then `08006` in place of ReadyForQuery (`conversation/closing.rs`).
Such a session is known by the names that psycopg gives, which begin with `_pg3_`. By default `executemany` always prepares, and any other statement does once it has run five times.
The failed call raises an error, though not always the `40001`. So does every later call, and nothing more is confirmed. The script then lost nothing with either version, and a program that connects again went on selling.

**Cost.** That session must connect again, and so it must after an error of PostgreSQL's own at that Sync. Other clients are answered as before.

**Tried and failed.** These were worked out from the sources of psycopg and libpq, and not built:

- **Another order of replies.** psycopg takes one result for its Sync. If that is ReadyForQuery, it confirms the sale. If it is anything else, libpq still awaits the ReadyForQuery.
- **Keeping the tag back, or committing at the Flush.** The client sends no Sync until it has the tag, and it may yet add statements to that transaction.
- **Closing every such session.** Without its names, psycopg sends what any user of libpq's pipelines does. Those that read their results rightly would lose their connection at each conflict.

**What remains.** `prepare_threshold=None`, a pooler that renames statements, and a `pipeline()` on a connection that has prepared nothing yet. pg-cursor 2.22 meets the same error after an `INSERT ... RETURNING`
outside a block, and hangs, since it ignores every error once it has the tag.

**Mended** by [the new default](../right-by-default.md). A flushed pipeline has locked its rows, so no rival fails its Sync. With `interlock.optimistic` on it still can, as a deferred constraint does on PostgreSQL.

**Test.** `transactions::libraries::psycopg_that_prepares_nothing_keeps_in_step_after_a_conflict`.
`open::drivers::psycopg_that_prepares_nothing_keeps_in_step_after_a_conflict` is expected to fail. It models psycopg with raw messages, since a race within the driver decides which error it raises.

## What had to be avoided until then

Put `executemany(returning=True)`, a pipeline that fetches, and a pg-cursor that writes inside a transaction block. Close a connection that has raised anything but an error with a SQLSTATE, or use psycopg_pool, which lost nothing.

**Independent attack.** 22 patterns under conflicts, with about 32,000 commits, lost nothing, and only those described here lost their connection. Pools recover at once. With psycopg 3.3, a bare connection that is used only through `transaction()` goes on failing without being marked as closed.
