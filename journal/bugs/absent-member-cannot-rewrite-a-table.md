# A member that was away fetched the database, because a rewrite built an index that it alone could not

**State:** mended

**Scripts:** none. It is what remains of [absent-member-cannot-replay-a-change](absent-member-cannot-replay-a-change.md).

**How it showed.** A member had set an index aside, because its function failed there alone. While that member was away, another column's type was changed. The member failed at that commit, and
fetched another's database. It lost nothing, and the others went on. By reading, the same happens if a new partition or a constraint gets such an index.

**Cause.** PostgreSQL builds every index of a table that it rewrites, and a change that has committed cannot be refused.

**Fix.** The builds of PostgreSQL's six access methods pass through `schema/unbuilt.rs`. In a replay's last resort, an `ALTER TABLE`, `CLUSTER` or `CREATE INDEX` leaves empty each index that it builds and no constraint needs.
They are marked invalid in the same transaction, and the member's worker fills those that it can.

**Test.** `ddl::local_state::a_member_that_was_away_keeps_its_database_when_a_rewrite_builds_an_index_that_it_cannot`. Beyond the open test's rewrite, it changes the key's own column, attaches a partition, indexes a parent, and has an index of each method.

**Cost.** That member is without the table's other plain indexes until its worker has built them. If a constraint's index or one of an extension's access method cannot be built, it still fetches the database: it cannot do without the first.

**Tried and failed.** A guarded wrapper took the names of the table and the constraint out of every build's errors. `errors_in_utility_statements_keep_all_their_fields` caught that.

**Independent attack.** By reading only, and repeated runs of the test. The new test has the open one's rewrite and its demand, and more. The worker built by [its own search path](member-builds-an-index-by-its-own-path.md), which is mended.
In a later attack, one of three members was stopped during a rewrite and two builds of indexes on a function that needs the search path. It came back with the same answers and refused the duplicate,
and `interlock check` agreed. No build failed on it, so the hand-over to its worker was not shown to be reached.
