# A user's view in the schema `interlock` kept an upgraded group down

**State:** mended

**Scripts:** `view-named-lock-waits-keeps-an-upgraded-group-down.py` (K338). It needs a build of format 9, and was not run again.

**Found by** an independent test of the operator's tools.

**How it showed.** A superuser had made a view `interlock.lock_waits`. After the upgrade every start failed, and the previous release refused the directory.

**Cause.** The migration freed only the names of its functions.

**Fix.** It also renames relations and types, with their array types and the constraints of their indexes (`migrations/free_names.sql`). A unit test fails if a script makes another kind of object. A group that is down for this reason needs only the new build.

The test showed the same mistake in `init --from`, which emptied `interlock.slots` and `interlock.feed` by name, or failed. It now asks whether they belong to the extension.

**Test.** `operations::upgrades::a_users_objects_in_our_schema_give_up_the_names_that_a_later_format_takes`. `rolling_upgrades::sql_that_would_fail_…` made its script fail by this very bug. It now also takes the name with the suffix, and then checks the renaming through the log.

**Not covered.** The migration still fails if the name with the suffix is taken too. A commit that a member has yet to apply at the upgrade still names such an object by its old name. Stop the members in order, once they have applied the whole log.
