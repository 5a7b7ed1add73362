# `'now()'::timestamptz` was the time of another client's Parse

**State:** mended

**Scripts:** none. The first case came with the fix of [`constant-of-another-client`](constant-of-another-client.md).

**How it showed.** Two clients prepared one statement with the literal `'now()'`, and the first got the time of the second. The search also missed `E'\x6eow'`, `U&'\006eow'`, a literal that goes on in the next line, and `'[n"o"w,)'`.

**Cause.** The search for words like `now` looked at the whole text, and so had to take `now(` for a call. PostgreSQL ignores the brackets in a date.

**Fix.** The literals are found and decoded as PostgreSQL does it, under both values of `standard_conforming_strings`, and only they are searched (`link/src/clock.rs`). Any `U&` literal counts.

**Tests.** `clients::leftovers::now_is_not_when_another_client_prepared_or_ran_the_same_statement`, and `a_word_is_found_however_it_is_spelled`.

**Cost.** A function with `now()` inside a literal, as for `EXECUTE`, has its backend plan statements again after each transaction in which it was analyzed. A column or a comment with such a word no longer does.
