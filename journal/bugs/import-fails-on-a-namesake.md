# `init --from` failed on a user's function named like an advisory lock

**State:** mended

**Scripts:** none

**How it showed.** "cross-database references are not implemented", for a wrapper `public.pg_advisory_xact_lock(text)`.

**Cause.** The functions to replace were chosen by name, in every schema.

**Fix.** Only those of `pg_catalog` are.

**Test.** `operations::import::a_users_function_may_be_named_like_one_that_we_replace`.

**Cost.** None.
