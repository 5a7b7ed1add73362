# What a function in C did outside the database was done twice

**State:** open

**Scripts:** none. It is what remains of [statement-repeats-its-outside-effects](statement-repeats-its-outside-effects.md).

**How it showed.** A statement appended to a file through `adminpack`, lost a conflict, and was run again, unknown to its client. The file had the payment twice.
By reading, so it is for any function in C but `dblink`'s, for a `DO` block in an untrusted language, and for a function that is wrongly declared `STABLE`.

**Cause.** Nothing says whether a function in C acts outside.

**Tried.** `COPY` with a program is mended, and nothing else was built. Counting every volatile function in C would end the retries of all who use `uuid-ossp` or `pgcrypto`, so it needs a list of harmless ones.

**Test.** `open::sessions::a_statement_that_has_acted_through_a_function_in_c_is_run_again`.

**What to avoid.** Set `interlock.retries = 0` in sessions that act outside the database in these ways.
