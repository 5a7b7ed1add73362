# A `LOCK TABLE` whose client had left kept all writers off its table

**State:** mended

**Scripts:** none. `tools/audit/run --locking` showed it, on a machine with four runnable processes for each core.

**How it showed.** One table took no write for 42 s, on any member. By the clients' record, a `LOCK TABLE` whose client had given up after 3 s went on waiting, behind a slow `UPDATE` whose client later gave up too.

**Cause.** Drivers say `Terminate` before they close, and what came before a goodbye was always served. PostgreSQL does the same by default, but here the wait's fence reaches all members.

**Fix.** If the client has gone, and nothing that it sent can end its transaction block, the statement is canceled. It could only have been rolled back.

**Tests.** `a_lock_is_given_up_when_its_client_has_said_goodbye_in_an_open_block`, and `a_block_that_was_sent_whole_commits_although_its_client_has_said_goodbye`, in `ddl::jobs`.

**Cost.** Such a statement may not get as far as an effect that outlives a rollback, as that of `setval`.
