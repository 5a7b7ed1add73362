# One flipped bit in PostgreSQL's WAL doubled thousands of bookings

**State:** mended

**Scripts:** `flipped-bit-in-one-wal-doubles-bookings.py`

**Cause.** PostgreSQL takes a bad record for the end of its WAL. Its tables held later commits, which the member applied again.

**Fix.** After a crash the member reads the WAL before PostgreSQL does. It notes five times a second how far the WAL is flushed. If the WAL ends before
that, or some page is newer than its end, or it goes on past a bad record and `pg_xact` has a commit that the readable part lacks, the database is treated as a torn copy.

**Test.** `faults::damaged_databases`: `a_flipped_bit_in_the_wal_doubles_no_booking`, `a_wal_that_has_lost_its_end_doubles_no_booking`.

**Cost.** After a crash the WAL is read twice. [crash-start.md](../crash-start.md) says when the tables are read too. One more connection to
PostgreSQL, and five small flushes a second.

**Independent attack.** A WAL that lost its end after the last surviving note was not noticed, and a power cut can lose half a minute of unflushed notes. Now the note is flushed, and
pages are compared with the WAL's end after every crash (`a_wal_that_has_lost_its_end_after_the_last_note_…`).

**Limit.** Lost WAL that is newer than the last note was still missed [if almost nothing was written from it](lost-wal-leaves-no-trace.md).

**Second attack.** The comparison after every crash refused sound databases: [after an index build](crash-during-an-index-build-discards-the-database.md), and [after a rewrite](crash-during-a-rewrite-discards-the-database.md).
The change to `the_wal_is_damaged` only adds a case. Its two older ones have the same steps and assertions.
