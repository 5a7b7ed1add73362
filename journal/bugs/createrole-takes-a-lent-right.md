# A `CREATEROLE` role takes a right that a superuser has lent through a view

**State:** open

**Scripts:** none (K33)

**Found by** a review of rights.

**How it showed.** A superuser grants an ordinary role a view of `pg_authid`. The database's owner joins that role, and reads the verifiers. PostgreSQL 15 allows that too.

**Cause.** Nothing marks that role as a higher one.

**Options.** [Those that were weighed](../createrole.md). No further fix was tried.

**Test.** `open::schema::the_owner_cannot_join_a_role_that_a_superuser_has_lent_a_view_of_the_passwords`.
