# Convoys serialized the work that sales do before their hot row

**State:** mended

**Scripts:** `convoy-serializes-work-before-the-hot-row.py`

**Found by:** an independent test of convoys.

**How it showed.** With `interlock.locking` on, sales that work for 20 ms and then write a hot row fell from 200 a second to 42, on a busy machine. No answer was wrong.

**Cause.** Alone they work side by side, and queue only for the row. A convoy runs them in one backend, and counted as a gain however long that took.

**Fix.** In that mode a run is slow if it takes longer than a verdict for each rider, and two more for the first one's waits. After a second of slow runs in a row, the shape runs alone for four.

**Test.** `sales_that_work_for_longer_than_a_verdict_leave_their_convoys_for_a_while` and `riders_are_too_slow_only_if_each_keeps_outlasting_a_verdict`, in the gateway's `hot`.

**Cost.** Such sales still spend a fifth of their time in convoys, to find out whether they have become quick. The gateway cannot tell where a sale's work lies, so one that works after its hot row leaves convoys too.

**What remains.** The pace counts no verdict as quicker than 8 ms. In a quicker group, sales with a few milliseconds of work before the hot row stay in convoys, and can be slower for it.
