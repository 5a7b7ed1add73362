# Tools for a whole server fail

**State:** mended

**Scripts:** none (K76)

**Found by** a review of the operator's tools.

**How it showed.** `psql -l`, `pg_dumpall` and `vacuumdb --all` cannot log in. `DROP EXTENSION interlock` on a backup leaves `nextval`, `pg_notify` and the advisory locks broken.

**Cause.** A group serves one database, and the extension replaces those functions in the catalog.

**Fix.** `postgres` and `template1` take logins, and hold no tables: a login to `postgres` that got the group's database would let a tool change the wrong one. `interlock eject` turns a backup into a plain PostgreSQL. `interlock status` still exits 0 without a majority, since scripts run it to learn just that; `/ready` is for monitors. A member that was installed without its extension says which file it lacks.

**Test.** `clients::maintenance_databases` and `operations::eject`.
