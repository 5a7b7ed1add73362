# An index that cannot take a committed row is set aside, perhaps on some members only

**State:** open

**Found by** design (K73).

**How it shows.** An operator class fails for a row on a member that applies it. The index is invalid there until the row is deleted and a `REINDEX` is run. If it is a constraint's, that member refuses the table's inserts and updates.

**Cause.** Whether an entry fits can depend on the other entries, and on the shape of each member's own index. The row has committed by then.

**Weighed, and not built.** Stopping the member could stop all. Taking rows unchecked would break the constraint. Trying every write of such a table on all members first, one at a time, would still miss a member that is away.

**Test.** `open::schema::a_table_takes_no_rows_once_the_index_of_its_constraint_has_been_set_aside`.
