# The writer of a row got `40P01` because another tried to insert its unique value

**State:** mended

**Scripts:** none. [Random schedules](../random-schedules.md) found it.

**How it showed.** With locking on, one client updated a hold, a second on the same member inserted the same seat and waited, and the first deleted the hold. Through another member the insert did not wait, and got `23505`.

**Cause.** An update locked only the primary key's value and those that it changed. So the insert took the value's lock, and waited in the heap with it.

**Fix.** An update also locks the values that it keeps in unique indexes that are checked at once.

**Test.** `transactions::as_postgresql::a_duplicate_waits_for_the_writer_of_its_row_and_is_not_in_its_way`.

**Cost.** With locking on, one more lock for each such index, in the same request. A bulk update reaches the limit of 32,768 locks sooner.

**Independent attack.** Updates, upserts, locks and deletes of three rows by nine clients, in 13 kinds of table, gave no deadlock and no lost update. Upserts beside an update into or out of their key ended as in PostgreSQL.
