# In a block that rode in a convoy, `now()` dated from the ride

**State:** mended

**Scripts:** none

**Found by** its authors, by reading.

**How it showed.** A block's `now()` was later than a time that its client had read after `BEGIN`.

**Cause.** `interlock.board` dated each rider by the clock.

**Fix.** Its argument carries the time at which the gateway answered that rider's `BEGIN`.

**Test.** `transactions::hot_rows::a_block_that_rides_dates_from_its_begin`.

**Cost.** None.
