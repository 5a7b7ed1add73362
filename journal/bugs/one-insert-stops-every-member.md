# One insert stopped every member for good

**State:** mended

**Scripts:** `one-insert-stops-every-member-for-good.py`

**How it showed.** An index's function never returned in an applier, or raised `XX001` there. No write or login went through again, even after a restart.

**Cause.** Entries that expose an OID cannot travel, so each applier computes them after the verdict. It set no limit on that, and believed the function's SQLSTATE.

**Fix.** Users' functions get five seconds in a batch, by a cancel that comes again whenever it is caught. After that, or after any error, the index is set aside and the commit goes on (`apply/patience.rs`).

**Test.** `rights::functions::no_function_holds_up_an_applier_or_passes_for_a_damaged_disk`.

**Cost.** A subtransaction for each such entry.

**Rejected.** Never calling the function in an applier. Every insert would then invalidate an honest index on such a function, and lock its readers out to do so.

**Independent attack.** The script passes. Such a function could still [hold the maintenance worker](endless-function-holds-the-worker.md), which is mended. That appliers called it at all is [mended too](applier-calls-a-users-function.md).
A range type's `subtype_diff`, which GiST would call in an applier, is refused.
