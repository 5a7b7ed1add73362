# Idle clients made a member hold more memory than its limit

**State:** mended

**Script:** idle-clients-hold-memory-past-the-limit.py

**Cause.** A client was not charged for its settings, the text of its last `BEGIN`, or the buffers of a backend that it kept.

**Fix.** The first two are counted. The `BEGIN` is dropped when its block ends, and a kept backend's buffers shrink whenever it owes nothing.

**Test.** `what_an_idle_client_keeps_is_counted_or_freed`.

**Cost.** A client with very long settings can now get `53200`.

**Independent attack.** The fix was read, and its script run again. No variant was tried.
