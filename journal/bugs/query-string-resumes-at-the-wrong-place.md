# A query string ran a payment twice, or ran the end of a quoted literal as SQL

**State:** mended

**Scripts:** query-string-runs-a-payment-twice.py, quoted-text-runs-as-sql-after-a-commit.py

**Cause.** After a `COMMIT` in a string, the gateway sent the rest again from an offset, which the backend found by converting the text back to the client's
encoding. That need not give the bytes that were sent. The rest was also read by whatever the string had set, and a lone statement lost its implicit block.

**Fix.** No offset is converted any more. The backend commits in place, and goes on with the statements that it has parsed, unless the text was never converted,
neither `client_encoding` nor `standard_conforming_strings` has changed, the rest has no backslash, and it is not a lone utility statement.

**Tests.** `clients/query_strings.rs`.

**Cost.** Such a string keeps its backend during the verdict, and its later transactions get `40001` instead of being run again.

**Independent attack.** 26 strings were compared with plain PostgreSQL, with locking on and off: chains, several commits, comments, changes of encoding and of escapes before and
between commits, and utilities that follow one. Tags, errors and rows agreed. The part which is done was blanked, and that showed in
[`current_query()`](current-query-has-blanks.md), and in [an error's position](error-position-counts-bytes.md).
