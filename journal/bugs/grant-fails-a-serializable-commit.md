# A `GRANT` on any table fails every open SERIALIZABLE writer

**State:** open

**Scripts:** `serializable-commit-fails-for-a-grant-on-another-table` (K346).

**Found by** an independent check of recorded histories on 0.2.0.

**How it showed.** A sale of a seat gets `40001` at its `COMMIT` after a `GRANT`, a `SET DEFAULT` or a new fillfactor on a table that it never used. PostgreSQL commits it.

**Cause.** `take_checks` (`crates/extension/src/capture/serializable/mod.rs`) gives every writer a check of the one key `CATALOG`, which `claim_against_writers` claims for these statements, whatever their table.

**Fix.** None has been tried yet. Left to try: have such statements claim only their table, which its readers check.

**Test.** `open::migrations::a_serializable_sale_commits_beside_a_grant_on_another_table`.
