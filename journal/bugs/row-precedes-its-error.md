# A lone write that did not commit still delivered its row

**State:** mended

**Scripts:** none

**Found by** an independent tester of clients and connectors.

**How it showed.** diesel-async, and sqlx's `Any` driver, return at the first row of `INSERT ... RETURNING`. Each confirmed a booking that was not stored, when its member was cut off. Without any fault, the loser of a race
got its row ahead of its `40001` if its session could not be run again.

**Cause.** [Only the tag was withheld](tag-precedes-its-error.md). PostgreSQL keeps a small result in its buffer until the commit, and its commits seldom fail.

**Fix.** The rows of a query string's running statement, and of an Execute that a Sync may follow, are withheld as that tag is, and withdrawn with it. A Close may stand between the two, as sqlx sends it. The data and the end of `COPY ... TO STDOUT` count as rows.

**Tests.** `clients::losers::a_lone_write_that_does_not_commit_gives_no_row`. `replies_are_held_until_the_last_try` asserted the row before the error, and now asserts that there is none.

**Tried and failed.** The first fix overlooked that Close, and sqlx still confirmed a lost booking.

**Cost.** None that was measured. As in PostgreSQL, rows still go ahead of the commit if the client flushes them, if another statement or a notice follows them, or if they are many: over 32 kB here, and 8 kB there.

**Independent attack.** A second tester ran 648 races over nine kinds of statement, eight orders of messages and three kinds of session, and 6,539 contended writes with large results, notices and flushes: none hung, and the confirmed ones were exactly those stored. With their member cut off, sqlx and diesel-async confirmed nothing falsely (one run). `COPY (INSERT ... RETURNING) TO STDOUT` still delivered its data ahead of a `40001`, which is mended since. The changed test was judged as strict as before.
