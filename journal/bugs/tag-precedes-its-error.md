# A lone statement was answered with its tag, and only then with the error of its commit

**State:** mended

**Script:** postgres-js-confirms-a-write-that-did-not-commit.py

**How it showed.** Postgres.js up to 3.4.7 takes the tag for success. It confirmed 3,077 increments, of which 1,078 were stored.

**Cause.** The backend makes the tag before the Sync commits, and the gateway passed it on whatever the verdict.

**Fix.** The last reply to an Execute is withheld if a Sync may come next, and withdrawn if the gateway or the extension then fails the transaction or the session ends.
A Flush that the client sends by itself still gets the tag. A deferred constraint's error follows the tag, as in PostgreSQL, [and so once did a cancel](cancel-at-a-commit-follows-its-tag.md).

**Tests.** `replies_are_held_until_the_last_try`, which asserted the tag before the `40001` and now asserts that there is none, and
`a_member_that_is_cut_off_fails_neither_a_savepoint_nor_a_reset_and_confirms_no_write`.

**Cost.** None.

**Independent attack.** The random transactions of [driver-confirms-a-lost-sale.md](driver-confirms-a-lost-sale.md), with the Sync sent at once or late, never got their last tag before an error unless they had flushed it.
Nor did they with 70 kB of notices from a deferred trigger, nor did a `COPY` that lost. The changed test is as strict as the old one, which asserted the bug.
