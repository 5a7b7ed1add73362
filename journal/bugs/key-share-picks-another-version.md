# With locking on, `FOR KEY SHARE` returns another version of a row than PostgreSQL's

**State:** open

**Scripts:** none. It is what remains of [key-share-returns-the-old-row](key-share-returns-the-old-row.md).

**How it showed.** Another member changed a column outside the key after the statement's snapshot. If the writer had the row `FOR UPDATE` and the statement never waited, it got the old values,
where PostgreSQL gives the new. If the writer had only updated the row and the statement had waited for another, it got the new values, and so dropped a row that PostgreSQL returns.
Both versions were committed, and have the same key.

**Cause.** Neither a grant nor an applier's update says how strongly the row was held.

**Tried.** Nothing was built. The strength would have to travel with each update, which changes the format of write sets.

**Test.** The two tests of `open::read_committed` that begin with `key_share_that_has`.

**What to avoid.** Rely on `FOR KEY SHARE` only for the key. To read or filter by other columns, use `FOR SHARE`.
