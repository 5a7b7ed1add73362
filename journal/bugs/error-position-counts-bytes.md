# An error pointed at the wrong place in a query string

**State:** mended

**Scripts:** none

**How it showed.** After a `COMMIT` in the string, its position was too far right if the part before held characters that are not ASCII.

**Cause.** The gateway sent the rest again behind one blank for each byte that was done, and a position counts characters.

**Fix.** It takes the difference off the position of each error and notice of that message. The blanks have since [become a comment](current-query-has-blanks.md).

**Test.** `clients::query_strings::the_position_of_an_error_after_a_commit_counts_the_characters_that_were_sent`.

**Cost.** None.

**Independent attack.** Some 5,000 random sessions were compared with plain PostgreSQL, the positions of errors and notices included. Their strings had several commits, characters that are not ASCII in literals and
comments, and four encodings. No position differed. Encodings other than UTF-8 with several bytes for a character were not tried.
