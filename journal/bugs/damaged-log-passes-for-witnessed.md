# A log with a damaged entry passed for a plain suspect's

**State:** mended

**Scripts:** none

**Found by** reading the mend for outcomes after an `accept-copy`.

**How it showed.** Only in a unit test. Such a member counted for no quorum, but its status could advise a `vouch`, and it would have heeded one that was given elsewhere.

**Cause.** Whether the log matched its witness was settled before its entries were read back.

**Fix.** A log that cannot be read back is not witnessed.

**Test.** In `logstore`, `a_log_is_not_current_if_an_entry_that_is_still_needed_is_damaged_or_missing`.

**Cost.** None.
