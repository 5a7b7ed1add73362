# A member that was away fetched the database, because it could not build an index that a schema change needs

**State:** mended

**Scripts:** none. `journal/review.md` had it as not reproduced.

**How it showed.** A member had set an index aside, because its function failed there alone. While that member was away, the table was attached as a partition. The member then failed at
that commit three times, and fetched another's database. It lost nothing, and the others went on. A member that is present makes the change fail on all instead.

**Cause.** `ATTACH PARTITION`, `CLUSTER` and a parent's index need a valid index, and a change that has committed cannot be refused.

**Fix.** As its last resort, the replay has such an index pass for valid during the statement, and leaves it invalid (`without_those_relied_on` in `schema/index.rs`). The schema is then the same as on the others.
`CLUSTER` only marks its index, since following one that lacks entries would lose rows.

**Test.** `ddl::local_state::a_member_that_was_away_keeps_its_database_when_an_index_that_it_set_aside_is_needed`.

**Cost.** That member's rows are not in the order of such a `CLUSTER`.

**What remains.** A statement that [builds the index on its way](absent-member-cannot-rewrite-a-table.md) still failed there, and is mended too.

**Independent attack.** We compared the members' indexes and columns after `CLUSTER`, an index on a partitioned table, and attachments on two levels. The last [differed](grandparent-index-stays-invalid.md), and is mended.
After a `CLUSTER` in name only, that member keeps a column's stored default, as one does that has not run `VACUUM FULL`. The rows were equal. The moved test asserts more than the open one did.
