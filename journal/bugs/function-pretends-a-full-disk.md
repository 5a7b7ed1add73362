# A user's function kept a member down, or made it discard its database, by the SQLSTATE that it raised

**State:** mended

**Scripts:** none. It is a sibling of [error-text-discards-database](error-text-discards-database.md).

**How it showed.** A member missed the trial of a `CREATE INDEX`, whose function then failed on that member alone. After `RAISE data_corrupted` the member fetched the database. After `RAISE disk_full` or
`RAISE config_file_error` it stopped at that commit again and again. After any ordinary error it only sets the index aside.

**Cause.** The extension and the replicator took these SQLSTATEs for the machine's word, whoever had chosen them.

**Fix.** After the verdict, an error from PL/pgSQL's `RAISE` is an ordinary one, whatever its SQLSTATE.

**Test.** `ddl::local_state::a_function_that_pretends_trouble_with_the_machine_…`, which failed before, and `an_error_that_a_function_raises_is_never_the_machines` in `replicator`.

**Cost.** None.

**PL/Python** was still believed at first (K35). Its two routines that report a chosen SQLSTATE are now treated like `RAISE`, and the test in `replicator` has one of them. PL/Perl and PL/Tcl let no function choose. Code in C, and a language that does not come with PostgreSQL, are still believed.

**Independent attack.** By reading only. In a trial a raised SQLSTATE still counts, but a raised cancel is repeated only a few times, and a raised full disk only turns the job's error into `40001`.
