# An import misread some lines of `postgresql.conf`

**State:** mended

**Scripts:** none

**Found by** a comparison with PostgreSQL's scanner.

**How it showed.** A setting was not carried over, or got a wrong value, if its line had a bare carriage return, no blank after the name, or `\000`.

**Cause.** PostgreSQL takes a carriage return for a blank, needs none between tokens, and ends a value at a zero.

**Fix.** So do we. Other octal escapes were already right.

**Test.** The unit test `a_line_is_read_as_postgresql_reads_it`.

**Cost.** None.
