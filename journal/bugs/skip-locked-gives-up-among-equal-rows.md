# `SKIP LOCKED` gave up behind 1,024 equal rows

**State:** mended

**Found by:** our own measurements of tables without a key. It is one half of K51, and had no script.

**How it showed.** Behind 8,000 equal rows that another held, the query took 20 s in spite of a `statement_timeout`, and ended in `40001`.

**Cause.** At each row it asked for all numbers so far in one request, and failed once they did not fit. The gateway then ran it twenty times more, each with a new timer.

**Fix.** It asks for the highest 1,024 numbers, since it has found the others held. If a row has gone meanwhile, it asks for all, in several requests.

**Test.** `transactions::twins::the_last_free_ticket_is_found_behind_more_held_ones_than_fit_a_request`.

**Cost.** Past 1,024 held rows, one that is given back during the scan may stay skipped, as in PostgreSQL.
