# A schema change loses if its made-up name steps around one that is not committed

**State:** mended

**Scripts:** none.

**Found by** a test that tells the races of `ddl::schema_races` with the group's locks in place.

**How it showed.** One transaction has created `t_id_seq`, and is open. Another on the same member creates `t (id serial)`. Alone, such a statement gets `40001`. In a block it waits,
and if the first rolls back, its `COMMIT` fails. PostgreSQL calls the sequence `t_id_seq1`, and commits. Through another member it waits, and commits. Indexes without a name fare the same.

**Cause.** `ChooseRelationName` steps around uncommitted relations. The other members have no such relation, so their trials make up another name, and fail.

**Fix.** The origin sees each name that PostgreSQL tries, by its search of `pg_class`. If an open transaction has it, the statement first waits for that one's lock on the name (`footprint/open_names.rs`).

**Options.** A search after the statement cannot tell a name that the client chose. Sending the names would need another format.

**Cost.** That wait, as through another member. The statement gets `40001` if the holder is optimistic, or after half a second if it holds a table.
A name that is taken in the instant between our look and PostgreSQL's, and then rolled back, still fails the `COMMIT`.

**Test.** `ddl::commits::a_made_up_name_steps_around_none_that_is_rolled_back`.
