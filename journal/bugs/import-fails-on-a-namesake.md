# `init --from` failed on a user's function named like an advisory lock

**State:** mended

**Scripts:** none

**How it showed.** "cross-database references are not implemented", for a wrapper `public.pg_advisory_xact_lock(text)`.

**Cause.** The functions to replace were chosen by name, in every schema.

**Fix.** Only those of `pg_catalog` are.

**Test.** `operations::import::a_users_function_may_be_named_like_one_that_we_replace`.

**Cost.** None.

**Independent attack.** Namesakes of `nextval`, `pg_notify`, `pg_terminate_backend` and the import's own tables were kept in `public`. But a superuser's overload in `pg_catalog` was replaced by our code:
`pg_advisory_lock(text)` gave a wrong result, `pg_notify(int)` lost its backend, and `pg_terminate_backend(text)` failed the import. Now only the built-in ones are replaced.
The test is `a_superusers_overload_of_a_function_that_we_replace_is_kept`. A schema `interlock` or a role `interlock_system` fails the import with PostgreSQL's own error.
