# With locking on, `FOR KEY SHARE` returned another version of a row than PostgreSQL's

**State:** mended

**Scripts:** none. It is what remained of [key-share-returns-the-old-row](key-share-returns-the-old-row.md).

**How it showed.** Another member changed a column outside the key after the statement's snapshot. If the writer had the row `FOR UPDATE` and the statement never waited, it got the old values,
where PostgreSQL gives the new. If the writer had only updated the row and the statement had waited for another, it got the new values, and so dropped a row that PostgreSQL returns.
Both versions were committed, and have the same key.

**Cause.** Neither a grant nor an applier's update said how strongly the row was held.

**Fix.** The origin reads that from the versions that it has replaced, and marks the update. The applier locks such a row `FOR UPDATE` before it updates it, so the heap has
the same record as PostgreSQL's would, and decides by it. The guess from whether a statement had waited is deleted. With locking on, a marked update is sent even if it changed nothing.

**Test.** `transactions::as_postgresql::key_share_that_has_waited_for_one_row_does_not_recheck_another` and `key_share_gets_the_new_version_only_if_its_writer_held_the_row_for_update`.

**Cost.** For each such update, a byte in the write set and a lock record in each member's WAL. Under one snapshot, a foreign key's check of such a row gets its `40001` at once,
as in PostgreSQL, and not at the commit. Older logs are read as before, but an older member cannot read the mark, so all members must be upgraded together.

**Independent attack.** Random schedules with cursors found no wrong version in a table with a key. Without one, [`SKIP LOCKED` returned the newest](key-share-misses-a-bulk-delete.md).
The two open tests ask the same as ordinary ones, and `key_share_that_has_waited_sees_what_the_holder_wrote` only gained a mode.
