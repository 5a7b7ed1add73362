# A function in an index wrote rows during the commit, and a seat was sold twice

**State:** mended

**Scripts:** `index-function-writes-at-commit-and-sells-a-seat-twice.py`

**How it showed.** Two rows had one value under a `UNIQUE` constraint on every member, and another commit could be applied by none.

**Cause.** Only PostgreSQL's read-only flag held a function that the commit called again, and `RESET` clears that. Its writes got ahead of the transaction's earlier ones.

**Fix.** A flag of our own, which SQL cannot reach (`sandbox::read_only`). It stops utility statements, plans that write or lock rows, changes of sequences, capture and cuts.

**Test.** `rights::functions::a_function_that_is_called_at_the_commit_changes_nothing`.

**Cost.** Such a function can no longer run `SET`, or write a temporary table. One that is truly `IMMUTABLE` does neither.

**Independent attack.** Functions that act only at the commit, in a transaction that also keeps a temporary table: a large object, `nextval` after a reset of
`transaction_read_only`, a write within `query_to_xml` and a change of `session_authorization` were refused. A notification, an advisory lock and a setting left the members identical.
