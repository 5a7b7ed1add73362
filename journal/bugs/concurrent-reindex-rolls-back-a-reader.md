# `REINDEX CONCURRENTLY` rolls back a reader

**State:** open

**Found by** design (K71).

**How it shows.** If the transactions that read a table on its member always overlap, the youngest get `40001` at its fourth try.

**Cause.** It gives the copy's file to the index, and needs the table to itself for that.

**Weighed, and not built.** Keeping the copy, as PostgreSQL does, changes the order of the table's indexes on one member. Waiting for the readers with the table closed stops sales for as long as a report takes. Waiting with it open never ends.

**Test.** `open::schema::a_concurrent_reindex_rolls_back_the_last_of_readers_that_overlap`.
