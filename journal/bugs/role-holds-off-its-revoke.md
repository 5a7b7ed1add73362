# A role can hold off the `REVOKE` of its membership

**State:** open

**Scripts:** `role-holds-off-its-own-revoke.py`

**Found by** an independent test of [this fix](role-holds-off-its-lock-out.md). `b3742c03` does not have it.

**How it showed.** A role idles after any schema change in a block, and a superuser's `REVOKE` of its membership waits. A lone `NOLOGIN` gets through. One in a block waits if the idler has granted a role.

**Cause.** A migration reads its own role, and the locks on that subject have no rank.

**Options.** Not tried: ranks for those locks too. Any change of a role by a superuser would then fail the `COMMIT` of that role's migration.

**Test.** `open::schema::a_roles_open_migration_does_not_hold_off_the_revoke_of_its_membership`.
