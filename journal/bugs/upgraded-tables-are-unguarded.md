# After an upgrade, a superuser could alter two of our tables, and no member started again

**State:** mended

**Scripts:** none

**Found by** an independent tester of the operator's tools.

**How it showed.** In a group that was restored from a backup of `ed69019`, `ALTER TABLE interlock.locales RENAME name TO x` succeeded. Every member stopped at its next start.

**Cause.** [The guard](altering-our-table-stops-the-group.md) knew our tables by their low OIDs, and those that an upgrade adds have ordinary ones.

**Fix.** The guards against `ALTER` and `TRUNCATE` also know those two tables. Nobody alters those in ordinary use.

**Test.** `operations::import::the_tables_that_an_upgrade_adds_are_guarded_like_the_others`.

**Cost.** Two look-ups by name for each schema change.

**Tried first.** Asking `pg_depend` about every locked table. `a_statement_does_not_walk_again_what_its_transaction_has_claimed` showed that a long migration then took the square of its length.

**Independent attack.** The finder's script passed on the first form of the fix, which was otherwise only read.
