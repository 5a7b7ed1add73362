# With a slot, a very deep default made commits that no member could apply

**State:** mended

**Scripts:** `feed-cannot-describe-a-deep-default-and-no-member-can-apply.py`

**Found by** an independent test of the clients and connectors.

**How it showed.** Every insert into a table whose default was a sum of 7,000 terms was voided. With a member dead, all sales stopped.

**Cause.** An applier prints each default for wal2json's `include-default`, and PostgreSQL's stack overflowed at that.

**Fix.** A default of a thousand nodes or more is left out. Catching the error was rejected: members could then differ by a passing one.

**Test.** `feed::slots::a_default_that_is_too_deep_to_print_fails_no_commit`.

**Cost.** `include-default` gives null for such a column. A row filter that is as deep is still printed, and takes the right to own a publication.
