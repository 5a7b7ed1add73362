# Convoys of slow sales were cut off again and again

**State:** mended

**Scripts:** `convoy-serializes-work-before-the-hot-row.py`, with `LOCKING=off CLIENTS=24 WORK=0.03`

**Found by:** an independent test of convoys.

**How it showed.** In the default mode, sales of 30 ms lost a fifth to two fifths of their rate. No answer was wrong.

**Cause.** A convoy took up to 64 riders, however long they run. One that outlasts 250 ms is thrown away.

**Fix.** A convoy takes as many as the last of its shape would have got through in half of that time. One that is cut off thus halves the next.

**Test.** `a_convoy_takes_as_many_riders_as_the_last_had_time_for` and `those_for_whom_there_is_no_time_wait_for_the_next_conductor`, in the gateway's `hot`.

**Cost.** After a first rider has waited long for a lock, one convoy is smaller than it could be.
