# Damage to an old segment of the log was found only when a member needed it

**State:** mended

**Scripts:** none.

**Fix.** A member reads its released entries back, at 1 MB a second, and trims damage away with a warning. Entries that it still needs itself are read back when it starts.

**Test.** In `peer`, `damage_to_an_old_segment_is_found_before_anyone_needs_it`.

**Cost.** That reading. It goes through the page cache, so it sees the disk only once a segment has left that.

**Independent attack.** The fix was read, and taken out for a run. That failed the test.
