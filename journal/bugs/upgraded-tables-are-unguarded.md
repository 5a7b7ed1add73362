# After an upgrade, a superuser could alter two of our tables, and no member started again

**State:** mended

**Scripts:** none

**Found by** an independent tester of the operator's tools.

**How it showed.** In a group that was restored from a backup of `ed69019`, `ALTER TABLE interlock.locales RENAME name TO x` succeeded. Every member stopped at its next start.

**Cause.** [The guard](altering-our-table-stops-the-group.md) knew our tables by their low OIDs, and those that an upgrade adds have ordinary ones.

**Fix.** The guards against `ALTER` and `TRUNCATE` also take any table of the extension's for ours. Nobody alters those in ordinary use.

**Test.** `operations::import::the_tables_that_an_upgrade_adds_are_guarded_like_the_others`.

**Cost.** A look-up in `pg_depend` for each table that a schema change has locked outright.
