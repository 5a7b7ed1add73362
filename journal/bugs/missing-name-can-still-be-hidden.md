# An index's function can still hide a missing name

**State:** open

**Scripts:** `concurrent-build-hides-a-missing-name.py`

**Found by** an independent test of [this fix](index-function-hides-a-missing-name.md). `b3742c03` has it too.

**How it showed.** `CREATE INDEX CONCURRENTLY` makes such an index valid, with wrong keys. A write misses a function's name that has a blank, is cast to `regproc`, or is called as a field.

**Cause.** Only a client's backend listens for those errors, and it reads the name from the message.

**Options.** Not tried: listening in every backend. Replays of builds that an older version accepted must not fail by that.

**Test.** `open::schema::an_index_function_cannot_hide_a_missing_name_that_has_a_blank`. The concurrent build has only its script.
