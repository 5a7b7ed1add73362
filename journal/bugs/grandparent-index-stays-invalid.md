# A partitioned index became valid on all members but one

**State:** mended

**Scripts:** none. It was found in an attack on [absent-member-cannot-replay-a-change](absent-member-cannot-replay-a-change.md).

**How it showed.** One member had set a partition's index aside. `ALTER INDEX ... ATTACH PARTITION` then completed a branch beside it, two levels down. The top index stayed invalid on that member,
which later failed at an `ATTACH PARTITION` of the whole table, and fetched another's database.

**Cause.** PostgreSQL goes on to validate the indexes above the one that is named. We looked only below it for indexes that the statement relies on.

**Fix.** It also relies on every invalid part of the topmost index (`with_invalid_kin` in `schema/index.rs`).

**Test.** `ddl::local_state::an_index_that_one_member_has_set_aside_does_not_keep_a_grandparent_invalid_there`.

**Cost.** The statement is refused while the origin has such a part, as it was for one on the same level.

**Independent attack.** Ten changes were made to a tree of four levels while the member with the invalid index was away: indexes completed from above and from beside, a detach and a new attachment, a second index on the top, and rewrites.
With [the fix for rewrites](absent-member-cannot-rewrite-a-table.md), it never fetched the database, and its partitioned indexes were as valid as the origin's after each.
