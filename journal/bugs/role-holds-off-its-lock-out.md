# Any role could hold off its own lock-out

**State:** mended

**Scripts:** `role-blocks-its-own-lock-out.py`

**Found by** an independent test of [the locks for schema claims](../locks-for-schema-claims.md), which caused it.

**How it showed.** A role idled after `BEGIN; ALTER ROLE itself SET ...`. A superuser's `NOLOGIN`, new password, `REVOKE` or `DROP ROLE` of another waited for it.

**Cause.** The side that was meant to lose took readers' locks, and so held up the winner.

**Fix.** The locks on roles have three ranks: ordinary, `CREATEROLE` and superuser. A writer waits only for readers of its own rank or above.

**Options.** A draft took no locks for ordinary roles. The database's owner could then still hold off a superuser.

**Cost.** A block that has set a password or a role's settings loses at its `COMMIT` to a higher rank's change of roles, as at `b3742c03`.

**Test.** `ddl::commits::a_lock_out_is_not_left_waiting_for_an_idler_that_has_altered_its_own_role`, and `ddl::fences::setting_a_password_or_a_setting_makes_no_migration_fail`, which runs with the group's locks again.
