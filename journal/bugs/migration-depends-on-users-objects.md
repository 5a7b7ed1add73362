# One view kept an upgraded group down for good

**State:** mended

**Scripts:** `one-view-keeps-an-upgraded-group-down-for-good.py`, `upgrade-never-starts-if-postgres-is-no-superuser.py` (K180, K181)

**Found by** an independent test of backups, imports and upgrades.

**How it showed.** The migration from format 5 failed on every member at every start, and the old build refused the directories. It took a view that named `interlock.watch`, a role `postgres` that was no superuser, or a dropped PL/pgSQL.

**Cause.** The migration dropped two functions, ran as role 10, and had `DO` blocks.

**Fix.** It drops nothing, runs as the member's role, which nobody can demote, and hands what it has made to role 10 afterwards. Its one loop is in Rust. A user's function that has the name of a new one is renamed.
Format 8 brings the two functions back where they were dropped, since a member that was migrated may still have to replay the view. A directory that is stuck opens, because its database still has the old format.
An import or a restore installs PL/pgSQL for as long as it needs it.

**Options.** `DROP ... CASCADE` would lose the user's view. Dropping only what nothing depends on differs between members, which migrate at different positions. Raising the label after the migration would let the old build open
a directory whose log the new one has already written.

**Test.** `operations::upgrades::a_member_that_was_down_for_the_upgrade_ends_like_the_others`, on a group that de37ec2 stored, and `operations::import::a_database_is_migrated_whatever_its_owners_have_changed`. A unit test keeps `DROP` and `DO` out of the scripts.

**Cost.** Two functions that do nothing. `6-table-locks.sql` was changed after its format was final; the tests compare the objects of groups from each format. A migration can no longer replace a function of `pg_catalog` under another OID, which none did.
