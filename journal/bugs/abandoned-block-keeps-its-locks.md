# A `LOCK TABLE` whose client had left kept all writers off its table

**State:** mended

**Scripts:** none. `tools/audit/run --locking` showed it, on a machine with four runnable processes for each core.

**How it showed.** One table took no write for 42 s, on any member. By the clients' record, a `LOCK TABLE` whose client had given up after 3 s went on waiting, behind a slow `UPDATE` whose client later gave up too.

**Cause.** Drivers say `Terminate` before they close, and what came before a goodbye was always served. PostgreSQL does the same by default, but here the wait's fence reaches all members.

**Fix.** If the client has gone, and nothing that it sent can end its transaction block, the statement is canceled. It could only have been rolled back.

**Tests.** `a_lock_is_given_up_when_its_client_has_said_goodbye_in_an_open_block`, and `a_block_that_was_sent_whole_commits_although_its_client_has_said_goodbye`, in `ddl::jobs`.

**Cost.** Such a statement may not get as far as an effect that outlives a rollback, as that of `setval`.

**Independent attack.** 23 pipelines and query strings were each sent by a client that stayed and by one that left: comments, named statements and portals, chains, savepoints, a failed `BEGIN`, pinned sessions.
A `CALL` with a `BEGIN` sent behind it was canceled, though it would have committed. That is mended, and is a case of the second test. A statement is still canceled if a `BEGIN` was bound before it and never executed,
which no driver that we know does. Its client has had no acknowledgement.
