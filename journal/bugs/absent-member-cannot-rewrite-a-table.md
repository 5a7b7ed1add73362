# A member that was away fetches the database, because a rewrite builds an index that it alone cannot

**State:** open

**Scripts:** none. It is what remains of [absent-member-cannot-replay-a-change](absent-member-cannot-replay-a-change.md).

**How it showed.** A member had set an index aside, because its function failed there alone. While that member was away, another column's type was changed. The member failed at that commit, and
fetched another's database. It lost nothing, and the others went on. By reading, the same happens if a new partition or a constraint gets such an index.

**Cause.** PostgreSQL builds every index of a table that it rewrites, and a change that has committed cannot be refused.

**Why it is not mended.** No code was tried. The build has no hook, and skipping all calls of users' functions would also skip those that compute the new rows. It takes a function that fails on one machine only.

**Test.** `open::recovery::a_member_that_was_away_keeps_its_database_when_a_rewrite_builds_an_index_that_it_cannot`, which is expected to fail.

## What to avoid

If `interlock check` reports an index that is invalid on one member, mend that before you alter its table, or do so while all members are online.
