# `FOR KEY SHARE` waited for a writer, and then returned the old values

**State:** mended

**Scripts:** none. [Random schedules](../random-schedules.md) found it.

**How it showed.** With locking on, the holder had the row `FOR UPDATE` and changed a column outside its key. PostgreSQL returns the new version, and checks the query's conditions again.

**Cause.** An applier's update does not show that the row was held so strongly, so the heap was content with the old version.

**Fix.** Once a statement has waited for `FOR KEY SHARE`, it locks the newest committed version of each row, and has PostgreSQL recheck it.

**Test.** `transactions::as_postgresql::key_share_that_has_waited_sees_what_the_holder_wrote`.

**Cost.** None.

**Since replaced.** That fix guessed how strongly a row had been held. Now [each update says so](key-share-picks-another-version.md).
