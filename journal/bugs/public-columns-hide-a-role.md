# A view of public columns took a role out of the owner's hands

**State:** mended

**Scripts:** `view-of-public-columns-hides-a-role-from-the-owner.py`

**Found by** an independent test of [the fix that caused it](createrole-takes-a-lent-right.md).

**How it showed.** An ordinary role granted another a view of `pg_subscription.subname`. The database's owner then got `42501` for any change of that other role.

**Cause.** The check asked whether the manager may read the whole catalog. All may read this one, but for one column.

**Fix.** A view lends a right only if its owner may read a column of the catalog that the manager may not (`schema/record/escalation.rs`).

**Cost.** None. A superuser's view of that catalog still counts, whichever columns it shows.

**Test.** `rights::escalation::a_view_that_lends_no_right_takes_no_role_from_the_owner`.
