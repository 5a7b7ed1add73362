# PostgreSQL's warnings never reached the log

**State:** mended

**Scripts:** `postgres-warnings-never-reach-the-log.sh`

**Found by** an independent test of daily operation.

**How it showed.** The archiver gave up without a word. The warning of a wraparound would have been lost too.

**Cause.** `log_min_messages` was `error`.

**Fix.** It is `warning`. Those of clients' sessions are left out, but for that of a wraparound.

**Test.** `operations::operator::the_log_has_the_warnings_of_postgres_but_not_those_for_clients`.

**Cost.** A client's warnings pass through the member's pipe.

**Independent attack.** An index's function warned of a row's value in an automatic `ANALYZE`, and that reached the log (`warnings-put-rows-in-the-log.py`). Now only processes that run no user's code are heard, besides warnings of a wraparound: `the_log_has_no_value_of_which_…`.

**A second attack.** A trigger's warning with the words "far in the past" passed for that of a wraparound, and so put a row's values in the log. The whole text is now compared.
