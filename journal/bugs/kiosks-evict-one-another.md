# Kiosks that think evict one another

**State:** mended

**Scripts:** `under-load/kiosks-that-think-evict-one-another.py`

**Found by:** an independent test of the default mode under load, at `a630f14d`.

**How it showed.** Kiosks paused 1 to 3 s inside each sale. After a burst of 5 s their sales fell to under one a second, and stayed there.

**Cause.** When the pool was short, any transaction that had been idle for a second was rolled back. Its successor met the same fate, and their retries kept the pool short.

**Fix.** A role evicts its own only if it has had nobody admitted for 5 s, or while over half of its backends have been idle for 5 s. In the second case the youngest goes. [The surge](../surge.md) has the options and the figures.

**Test.** `pool::tests::kiosks_that_think_for_a_few_seconds_all_finish_however_many_wait` and `half_of_the_backends_finish_sales_however_long_kiosks_think`.

**Cost.** A client that holds all backends idle, and waits for one more, now waits 5 s and not one. No format or protocol changes.
