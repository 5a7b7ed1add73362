# A transaction claims its own new row after `ANALYZE`

**State:** mended

**Scripts:** none.

**Found by** the assertion that each claim has its lock, under the fuzzer.

**How it showed.** In a table without a key, two buyers each ran `INSERT; ANALYZE; UPDATE` on equal rows. One `COMMIT` waited for the other transaction.

**Cause.** `ANALYZE` cuts the write set, so the update was encoded with an old version, and that was claimed as if others could name it. Three callers told own versions apart, and two did not.

**Fix.** `Claimant::lock` tells them apart itself. The assertion is back in debug builds.

**Test.** `transactions::unkeyed_rows::buyers_who_update_their_own_equal_rows_do_not_meet`.

**Cost.** None.
