# A statement paid twice through `dblink`

**State:** mended

**Scripts:** none. It was a documented difference.

**How it showed.** It lost a conflict and was run again, unknown to its client. What it had done through `dblink` was done twice.

**Cause.** The gateway took a rollback to undo everything.

**Fix.** Before a function of `dblink`, or a volatile one in an untrusted language, can run, the backend tells the gateway not to run the transaction again. A rider in a convoy is stopped first.

**Test.** `transactions::as_postgresql::a_statement_that_has_acted_through_dblink_is_not_run_again`. Untrusted languages have none.

**Cost.** Such a statement gets `40001` where it was retried. The extension has one more report.

**What remains.** Other functions in C, and a `DO` block in an untrusted language, were [mended later](function-in-c-acts-twice.md).

**Independent attack.** `COPY TO PROGRAM` paid three times in the same way. Now no `COPY` with a program is run again (`a_statement_that_has_run_a_program_is_not_run_again`), at the same cost.
