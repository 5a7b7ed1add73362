# A log that had lost its last writes passed for current, and sales vanished

**State:** mended

**Scripts:** `one-shortened-log-loses-acknowledged-sales.py`. It also covers damage to the last frame, which had no script.

**How it showed.** With `disk_never_rolled_back`, a member whose last segment was cut short elected a leader with one that was behind. A sole voter lost its last commit.

**Cause.** Nothing outside the log said how long it had been, so any lost end looked like a torn write.

**Fix.** A receipt beside the database says where the last flush ended. A log that is shorter is incomplete. With that setting, and on a sole voter,
the receipt is flushed before the write is reported. Elsewhere it is not, since a member is a suspect after a reboot anyway.

**Test.** `faults::forks`: `a_log_that_has_lost_its_end_…` and `damage_to_the_last_write_of_a_sole_voter_…`. In `logstore`, `the_receipt_tells_a_lost_end_from_a_torn_write`.

**Cost.** One small write for each flush. With that setting or on a sole voter, a second flush in every commit's path. The simulation keeps no receipt.

**Independent attack.** The fix was read, and taken out for a run. That failed all three tests.
