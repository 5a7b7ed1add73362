# A wait at a commit ignored `statement_timeout`

**State:** mended

**Scripts:** `role-blocks-its-own-lock-out.py`

**Found by** an independent test of [the locks for schema claims](../locks-for-schema-claims.md), which caused it.

**How it showed.** A lone `GRANT` beside an idle migration waited 103 s under a timeout of 3 s.

**Cause.** PostgreSQL stops that timer before it commits, and a lone statement takes its locks on the schema after that.

**Fix.** Each such wait, for a subject, a name or a table, starts the timer anew (`pg/commit_timer.rs`). A migration's also ends when its client has gone. The `COMMIT` of a sale is not timed.

**Options.** What is left of the statement's time would be exact. But a pipeline's Sync can come long after its statement, and would be canceled at once.

**Cost.** A migration's `COMMIT` can get `57014` while it waits for a table.

**Test.** `ddl::commits::a_lone_change_that_waits_as_it_commits_heeds_its_statement_timeout`.
