# `SKIP LOCKED` skipped a row that nobody had asked for

**State:** mended

**Scripts:** `skip-locked-skips-a-free-row-after-a-one-statement-sale.py` (K108), `skip-locked-skips-a-row-that-a-retry-never-asked-for.py` (K145)

**Found by:** one failure of `interleavings::row_locks::without_locking`, and then an independent attempt to repeat the known bugs.

**How it showed.** A buyer was told that no seat was free, and `NOWAIT` got `55P03`: just after another's sale was answered, or while a connection that had lost twice only read a timetable.
After eight losses, such a reader kept an `UPDATE` waiting for 30 s.

**Cause.** The gateway takes a place at a row on a guess, and the lock table took it for a holder. A convoy gave its place up only after it had answered.

**Fix.** A request that does not wait ends the places in its way. A place lasts over 2 s only while the gateway itself runs again what has asked for that row.

**Test.** `transactions::mixed_modes::a_place_hides_its_row_from_nobody`.

**Cost.** A transaction whose place is ended may lose once more. A writer can still wait up to 2 s behind a place that is never used.

**Tried and failed.** On paper, deleting places. A lone `UPDATE` would then lose for ever at a row whose lock is never free.
