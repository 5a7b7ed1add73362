# `interlock vouch` reported success and changed nothing

**State:** mended

**Scripts:** `vouch-reports-success-and-changes-nothing.py`

**Cause.** The core gave no answer.

**Fix.** It fails, and names `interlock recover`, on an empty disk, where a majority is empty, and where too few sound disks are in touch.

**Test.** `faults::forks::vouch_fails_where_only_a_forced_recovery_helps`.

**Cost.** None.

**Independent attack.** The fix was read, and taken out for a run. That failed the test.
