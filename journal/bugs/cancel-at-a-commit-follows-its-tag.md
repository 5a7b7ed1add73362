# A cancel during a lone statement's commit came after its tag

**State:** mended

**Scripts:** `cancel-at-a-commit-follows-its-tag.py`, `timeout-at-a-commit-follows-its-tag.py`

**Found by** an independent test of clients.

**How it showed.** Postgres.js 3.4.7 confirmed 158 of 200 canceled inserts, of which 56 were not stored. A `statement_timeout` did the same to a commit that waited for a migration.

**Cause.** [The tag was withdrawn](tag-precedes-its-error.md) only for an error of ours. But a commit here serves interrupts while it encodes rows and waits for locks, and that error is PostgreSQL's.

**Fix.** An error that fails a Sync withdraws the tag and its rows, if it is of a class that a hand-off can meet. A cancel also withdraws the unsent rows of a simple query, and arms [the guard behind a chain](lost-chain-begins-no-block.md).

**Test.** `clients::losers::neither_rows_nor_a_tag_precede_a_cancel_that_fails_a_sync`.

**Cost.** A deferred trigger's error of such a class replaces the tag, where on PostgreSQL it follows it. We first withdrew it for every error, and the fuzzer's comparison with PostgreSQL failed on a deferred foreign key.
