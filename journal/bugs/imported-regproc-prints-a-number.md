# An imported `regproc` value prints as a number if it names a function that we replace

**State:** open

**Scripts:** none

**How it showed.** A column held `'nextval'::regproc` before `init --from`. Afterwards it reads `1574`, alike on every member, and no longer equals that function.

**Cause.** The functions for sequences, advisory locks, `pg_notify` and `pg_terminate_backend` get new OIDs, because PostgreSQL calls a built-in OID without looking at the catalog.
The import [rewrites the catalogs](import-loses-functions.md), but not users' rows.

**Why it is not mended.** No code was tried. An `UPDATE` during the import would run the tables' checks and index functions in a superuser's session, which would give their owners that role's rights.

**Test.** `open::texts::an_imported_value_names_a_function_that_we_replace`, which is expected to fail.

## What to avoid

Change such a column to `text` before the import, and back afterwards.
