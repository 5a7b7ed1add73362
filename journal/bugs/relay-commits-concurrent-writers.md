# A relay committed two concurrent writers of a row

**State:** mended, by deleting relays

**Scripts:** `relay-commits-two-concurrent-writers`.

**Found by:** an independent test of relays.

**How it showed.** Optimistic sales each wrote the train's row, so that they would collide. Once that was answered, each asked for the next seat by a synchronized read on another connection. 835 tickets were confirmed for 301 seats.

**Cause.** A follower starts when its predecessor's `COMMIT` has come, and before that has committed. So both are told that they have written the row while neither is visible, and then both commit. That breaks promise 2, and D71.
The comparison of replies does not see what a client learns on another connection.

**Fix.** Relays were turned off, and then [deleted](../relays.md).
No sound form is known: the gain comes from answering the follower before its predecessor commits.

**Test.** `transactions::hot_rows::of_two_blocks_that_have_both_written_a_hot_row_only_one_commits`.

**Cost.** Optimistic blocks that are sent step by step take a hot row one at a time, as at `a630f14d`. That is [under half the rate](../relays.md#results) of relays.
