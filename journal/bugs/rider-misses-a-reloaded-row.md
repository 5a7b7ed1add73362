# With locking on, an `UPDATE` of a busy row found nothing after its table was reloaded

**State:** mended

**Scripts:** none. Updates beside a transaction that locks a table, deletes its rows and inserts them again found it, about once in a thousand. PostgreSQL never missed.

**Cause.** A statement that has waited for a table's lock takes a new snapshot. In a convoy it kept its old one, and under READ COMMITTED nothing noticed.

**Fix.** Under READ COMMITTED a rider's statement takes a new snapshot too. One that cannot, as a rule's second action, gets `40001`.

**Test.** `transactions::locking_convoys::a_rider_finds_a_row_that_is_being_reloaded`.

**Cost.** None.

**Independent attack.** By reading only, which found nothing. Its test passed twelve times, in three runs at once.
