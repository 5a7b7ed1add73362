# `current_query()` had blanks for the transactions of a string that were done

**State:** mended

**Scripts:** none

**How it showed.** In `BEGIN; INSERT ...; COMMIT; SELECT current_query()`, the last statement saw blanks in place of the first three. So did a default that records the text, and `pg_stat_activity`.

**Cause.** A commit rolls the backend back, and the gateway sent the rest of the string again, behind blanks.

**Fix.** What is done goes ahead as a comment (`link/src/resumed.rs`), from which `current_query()` and `pg_stat_activity` get the client's string back (`session/query_text.rs`).
The gateway takes the added length off each position and offset. A client's own comment of that form is wrapped in an empty one.

**Test.** `clients::query_strings::the_current_query_is_the_whole_string_whatever_has_been_run_of_it`.

**Cost.** None to speak of. The server's log shows the comment, and so does `pg_stat_activity` until the first statement of the rest has been analyzed.

**Independent attack.** Line ends, nested comments and a client's own opening in the finished part, in UTF-8, LATIN1 and SJIS, ran nothing twice, and left the text and the positions of errors right. So did 1,000 transactions
in one string, and 24 MB of line ends. A forged comment in a Parse was shown as it was sent. The comment does show in `pg_prepared_statements` and `pg_cursors`, for a `PREPARE` or `DECLARE` behind a commit in one string.
The expected-to-fail test was replaced by a stricter one.
