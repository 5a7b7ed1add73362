# What a function in C did outside the database was done twice

**State:** mended

**Scripts:** none. It is what remained of [statement-repeats-its-outside-effects](statement-repeats-its-outside-effects.md).

**How it showed.** A statement appended to a file through `adminpack`, lost a conflict, and was run again, unknown to its client. The file had the payment twice. So it was with a `DO` block in PL/Python.

**Cause.** Nothing says whether a function in C acts outside, and only `dblink`'s were taken to.

**Fix.** Every volatile function in C now is, unless its library is on a list of harmless ones (`session/effects.rs`), such as `uuid-ossp` and `pgcrypto`. The handler that runs a `DO` block is such a function.
One that is declared `STABLE` has promised not to act, and PostgreSQL too calls it as often as it likes.

**Test.** `transactions/outside_effects.rs`. The `DO` block was checked once in the same way, before and after, since the suite does not install PL/Python.

**Cost.** A statement that calls a volatile function of a library that is not on the list, or has a `DO` block in another language than PL/pgSQL, gets `40001` where it was retried, and rides in no convoy.

**Independent attack.** The volatile functions in C of 31 installed extensions were listed. Beside `adminpack`, those that now lose the retry are in `postgres_fdw`, `file_fdw`, `pg_surgery`, `pg_walinspect`, `old_snapshot`,
PL/Python's handlers and `xslt_process`. None of a data type, an index or PostGIS is among them.
