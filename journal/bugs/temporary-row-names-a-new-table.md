# A temporary row lost its reference to a table that the same transaction created

**State:** open

**Scripts:** none. It was a documented difference.

**How it showed.** After the commit its `regclass` printed as `9999`, and equalled the table's no more.

**Cause.** The transaction is rolled back, and the table is made again with another OID. Temporary rows are kept as they were.

**Fix.** None.

**Test.** `open::sessions`.

**Cost.** None.

**Tried and failed,** on paper. The rows and their index entries would have to be rewritten after the verdict, where an error can only end the session. A plain `oid` cannot be told from a number at all.

**What to avoid.** Commit a new object before you store its `regclass` or OID in a temporary table, or store its name.
