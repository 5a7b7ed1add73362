# A relay stored what a later snapshot showed

**State:** mended, by deleting relays

**Scripts:** `relay-stores-what-a-later-snapshot-shows`.

**Found by:** an independent test of relays.

**How it showed.** An optimistic block wrote a hot row, copied a draft into an archive, and was told `INSERT 0 1`. Its client cleared the draft on another connection, and then committed. Of 303 confirmed copies, 84 had no text.

**Cause.** A relay commits a second run, whose snapshot is taken after the `COMMIT` has come. Only its replies are compared with the first run's, and those do not show what a statement has stored.

**Fix.** Relays were turned off, and then [deleted](../relays.md).

**Not built.** The first rider's reads could be checked as a follower's are, and all of them from the earliest first run's snapshot. That should mend this, but not [the other fault](relay-commits-concurrent-writers.md).

**Test.** `transactions::hot_rows::a_block_at_a_hot_row_stores_nothing_that_committed_after_its_statements`.

**Cost.** Optimistic blocks that are sent step by step take a hot row one at a time, as at `a630f14d`. That is [under half the rate](../relays.md#results) of relays.
