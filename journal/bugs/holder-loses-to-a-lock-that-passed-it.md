# A row's holder loses its `COMMIT` to a schema change that did not have to wait for it

**State:** mended

**Scripts:** none. PostgreSQL's isolation specs found it: 12 of the 25 permutations of `create-trigger`, and 26 of the 48 of `alter-table-2`.

**How it showed.** Ann runs `SELECT ... FOR UPDATE`. Another commits `CREATE TRIGGER` on that table, or adds a foreign key. Neither waits for her, as on PostgreSQL. She then writes the table, which succeeds,
and her `COMMIT` gets `40001`. Nothing wrong is stored, but [knex and Lucid confirm such a sale](knex-confirms-a-lost-commit.md).

**Cause.** The claims were stricter than the locks, in two ways:

- She claimed the table as a writer from the first statement that wrote *or locked* one of its rows.
- In a table without a primary key, whoever locked a row counted as a writer throughout. That was there for one change alone: a new unique index gives such rows other keys.

**Mended.** At READ COMMITTED the writers' key is claimed from the first statement that had the table in `ROW EXCLUSIVE` mode, and the lockers' key from the first lock. The exception for tables without a key is gone.
In its place, a change that adds or drops such a unique index claims the lockers' key, which matches the `EXCLUSIVE` lock that it takes.

**Rejected on paper.** Having every `SHARE` lock wait for the holders of rows: a holder that then writes would deadlock with it, where PostgreSQL lets both through.

**Tests.** `transactions::lock_keys::a_change_that_passes_the_holder_of_a_row_does_not_fail_its_commit` has 60 cases. `a_holder_whose_row_got_another_key_while_the_table_lock_was_lost_cannot_commit` checks what the exception used to ensure.
