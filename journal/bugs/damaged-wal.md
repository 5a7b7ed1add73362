# One flipped bit in PostgreSQL's WAL doubled thousands of bookings

**State:** mended

**Scripts:** `flipped-bit-in-one-wal-doubles-bookings.py`

**Cause.** PostgreSQL takes a bad record for the end of its WAL. Its tables held later commits, which the member applied again.

**Fix.** After a crash the member reads the WAL before PostgreSQL does. It notes five times a second how far the WAL is flushed. If the WAL ends before
that, or goes on past a bad record while some page is newer than that record, the database is treated as a torn copy.

**Test.** `faults::damaged_databases`: `a_flipped_bit_in_the_wal_doubles_no_booking`, `a_wal_that_has_lost_its_end_doubles_no_booking`.

**Cost.** The WAL is read twice after a crash. One more connection to PostgreSQL.

**Limit.** The note is not flushed. WAL that is newer than the note which survives, and that is lost with all that follows it, still looks like the end.
