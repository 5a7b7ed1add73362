# A schema change loses if its made-up name steps around one that is not committed

**State:** open

**Scripts:** none.

**Found by** a test that tells the races of `ddl::schema_races` with the group's locks in place.

**How it showed.** One transaction has created `t_id_seq`, and is open. Another on the same member creates `t (id serial)`. Alone, such a statement gets `40001`. In a block it waits,
and if the first rolls back, its `COMMIT` fails. PostgreSQL calls the sequence `t_id_seq1`, and commits. Through another member it waits, and commits. Indexes without a name fare the same.

**Cause.** `ChooseRelationName` steps around uncommitted relations. The other members have no such relation, so their trials make up another name, and fail.

**Not tried.** The origin could look for such relations after its statement, as `footprint::before_replay` does, wait for their holder, and raise `40001` there. But that search goes by a name's stem,
and cannot tell a name that the client chose, so it would fail migrations that work today. A whole mend gives the replay the origin's names.

**Test.** `open::schema::a_table_is_created_beside_an_open_transaction_that_holds_the_name_of_its_sequence`.

## What to avoid

Run one migration at a time, and retry after `40001`.
