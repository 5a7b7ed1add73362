# `VACUUM FULL pg_class` beside schema changes damaged a member's catalog

**State:** mended

**Scripts:** none. `scripts/regression-stress race` found it.

**How it showed.** A member lost tables from its catalog, failed every later schema change with "heap tid from index tuple points to unused heap page item", and stayed online.
`vacuumdb --full` sends that statement.

**Cause.** An applier that needed `pg_class` had the statement canceled, just as PostgreSQL was showing the new file to the backend's own caches. PostgreSQL's abort does not take that back, so the
backend went on using a file that was gone. It served other clients, and put entries for that file's rows into the true indexes. Any schema change that is canceled at that moment can leave its definitions behind.

**Fix.** If a transaction has run a utility statement and then meets a cancel, a timeout, a deadlock or a rollback to a savepoint, its backend empties its caches of the catalog as it ends (`schema/interrupted.rs`).
Within that transaction it is as in PostgreSQL.

**Test.** `transactions::cancels::a_rewrite_of_a_catalog_that_is_canceled_at_its_swap_damages_nothing` forces the moment, and failed before. A loop of the statement beside schema changes
failed at its second or third round, and now runs clean.

**Cost.** Such a backend reads the catalog again, and plans again.

**Independent attack.** The fix missed a superuser's session with `log_min_messages` at `log` or above, since PostgreSQL shows us only the errors that it logs. Such a session now empties its caches after
every transaction with a utility statement. The test has two more cases, and failed before. On three members with sales and schema changes on all, we ran `vacuumdb --full`, `reindexdb --system` and `CLUSTER` for 45 s,
and then rewrites of six catalogs under short timeouts for 30 s. `amcheck` found nothing after either, and `interlock check`, run after the second, agreed. A prepared statement and a temporary table outlived the emptying.
