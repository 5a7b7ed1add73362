# A role can hold off the `REVOKE` of its membership

**State:** mended

**Scripts:** `role-holds-off-its-own-revoke.py`

**Found by** an independent test of [this fix](role-holds-off-its-lock-out.md). `b3742c03` does not have it.

**How it showed.** A role idles after any schema change in a block, and a superuser's `REVOKE` of its membership waits. A lone `NOLOGIN` gets through. One in a block waits if the idler has granted a role.

**Cause.** A migration reads its own role, and the locks on that subject have no rank.

**Fix.** A migration locks its own roles by its rank. A `REVOKE` of their memberships passes the lower ranks, and no longer surveys what depends on the role. Any other change of those roles still waits.

**Options.** Ranks for every change would fail the `COMMIT` of a migration whose role only gains a right. The first draft left the survey, and a `REVOKE` in a block still waited.

**Cost.** A migration gets `40001` at its `COMMIT` if a higher rank has revoked a membership of its own role meanwhile, as at `b3742c03`.
A `REVOKE` still waits for another role's migration that names the member, and a block still waits for an idler that has granted a role.

**Test.** `ddl::commits::a_roles_open_migration_holds_off_a_new_membership_and_no_revoke`.
