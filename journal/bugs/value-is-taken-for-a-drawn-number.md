# With locking on, an insert got `40001` because its value equaled its serial number

**State:** mended

**Scripts:** none; found by reading.

**How it showed.** Two clients booked seat 2, in a unique column with a default, and one of them had just drawn the id 2. It did not wait, and lost at its commit.

**Cause.** A number that was just drawn needs no lock. That was assumed of any column with a default.

**Fix.** It is assumed only of identity columns, and of those whose default calls `nextval`.

**Test.** `transactions::as_postgresql::a_value_that_only_equals_a_drawn_number_is_waited_for`.

**Cost.** A default that draws through a function of your own now takes a lock.

**Independent attack.** By reading only, which found nothing. Its test passed twelve times, in three runs at once.
