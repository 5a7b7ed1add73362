# A misspelt `database` cost a member its database

**State:** mended

**Scripts:** `misspelt-database-fetches-everything.sh`

**Found by** an independent test of daily operation.

**How it showed.** The member gave up a sound database, and fetched another again and again.

**Cause.** PostgreSQL's `3D000` was taken for damage.

**Fix.** It is only if it has a detail, as when the directory is missing.

**Test.** `faults::state_transfer::a_member_whose_settings_misspell_the_database_keeps_it`.

**Cost.** A member whose `pg_database` has silently lost that row stays `stopped`.
