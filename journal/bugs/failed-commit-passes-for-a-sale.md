# A `COMMIT` fails, and a library takes that for a sale

**State:** open

**Scripts:** none (K7, K8, K59)

**Found by** an independent review of the documents and the journal.

**How it shows.** A fault fails a `COMMIT` in any mode, and any rival fails an optimistic one. knex and Lucid confirm that sale. Prisma 6 loses a connection, and psycopg 3 can get out of step.

**Cause.** A member that has lost the majority or its locks cannot commit, and those libraries ignore or mishandle the answer.

**Considered.** No answer is known to reach knex, so we have only made the other causes rarer. Closing the session after any Sync that fails behind a Flush would help psycopg, and is not built.

**Test.** `open::modes::a_commit_outlasts_its_members_loss_of_the_majority`.
