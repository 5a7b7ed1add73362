# A full convoy made all sales of its shape run alone, for good

**State:** mended

**Scripts:** `one-pause-leaves-a-hot-train-without-convoys-for-good.py` (K271), `slot-takes-a-hot-seat-map-out-of-its-convoys.py` (K272)

**Found by** an independent test of 0.2.0 beside its peak.

**How it showed.** After somebody had held a hot train's row for half a second, sales with tickets of 20 kB fell from 1,200 a second to 620, and stayed there. With any slot, a hot seat map of 16 kB sold a quarter.

**Cause.** Only time and the number 64 limited a convoy. The rider that took it past a megabyte or 2,048 rows counted as unfit, so its whole shape ran alone for a second. That was too slow to shorten the line,
so the next convoy was too large again. Replies did the like: past 128 kB a convoy was cut off, and its run counted as wasted.

**Fix.** A full convoy fails with a code of its own. Those who fitted run again, the others keep their places, and nothing counts against the shape. `interlock.board` says how full the convoy is,
and the next takes as many riders as would have filled three quarters of it. Only the last convoy counts, so no limit outlasts its reason. A rider that is too large by itself goes alone,
and its shape is barred only if followers do not make up for that.

**Test.** `transactions::full_convoys` has large tickets, many rows, long replies, and a seat map beside a slot. In each, 60 sales in a row must ride. None of the four got that far in two minutes without the fix.

**Cost.** One byte in each answer of `interlock.board`. Convoys that came within a quarter of the limit are now a little smaller. A shape whose every sale is a job wastes two runs a second, and not one.

**The scripts** have so far run only on a debug build, on four cores of a busy machine. With a slot the seat map sold 278 a second against 638 without, and in a second run 778 against 1,219.
All of those rode in convoys, but the first run fails the script's test. The other script ran only at 450 sales a second, which also passes without the fix.
