# `txid_status()` said `aborted` of every acknowledged commit

**State:** mended

**Scripts:** none

**Found by** an independent tester of clients and connectors.

**How it showed.** PostgreSQL's manual offers `txid_status()` and `pg_xact_status()` to learn the fate of a commit that went unanswered. A program that asked would have booked twice.

**Cause.** The client's own transaction is rolled back when it is handed off, and an applier commits its rows. Its id also means another transaction on every other member.

**Fix.** Both are refused with `0A000`, and the hint names `interlock.outcome()`. A refusal is enough here: PostgreSQL's users rarely call them, and no ordinary driver does.

**Test.** `transactions::outcomes::the_status_of_a_local_id_does_not_deny_a_commit`.

**Cost.** None.

**Independent attack.** A second tester called `txid_status()` through a view, PL/pgSQL, a `DO` block, forced parallel mode, `query_to_xml`, the protocol's function call, and as a superuser. Each was refused with `0A000`.
