# A member that was away fetches the database, because it cannot build an index that a schema change needs

**State:** open

**Scripts:** none. `journal/review.md` had it as not reproduced.

**How it showed.** A member had set an index aside, because its function failed there alone. While that member was away, the table was attached as a partition. The member then failed at
that commit three times, and fetched another's database. It lost nothing, and the others went on. A member that is present makes the change fail on all instead.

**Cause.** `ATTACH PARTITION`, `CLUSTER` and a parent's index need a valid index, and a change that has committed cannot be refused.

**Why it is not mended.** No code was tried. Going on without the index would leave that member with another schema, which is worse than the transfer. Since
[GiST no longer fails over the order of rows](distant-keys-overflow-gist.md), it takes a function that fails on one machine only. A majority has built the index before the change commits, so the group does not stop.

**Test.** `open::recovery::a_member_that_was_away_keeps_its_database_when_an_index_that_it_set_aside_is_needed`, which is expected to fail.

## What to avoid

If `interlock check` reports an index that is invalid on one member, mend that before you attach or cluster its table, or do so while all members are online.
