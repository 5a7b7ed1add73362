# A waiter does not check its row again after an update that changed nothing

**State:** mended

**Scripts:** `waiter-is-not-rechecked-after-an-update-that-changed-nothing.py`, `deferred-lock-at-repeatable-read-misses-an-update-that-changed-nothing.py`

**Found by** an independent test of locks and barriers. `b3742c03` has it too.

**How it showed.** A sale took its train by `UPDATE train SET id = id`, and booked the last seat. Another waited in `SELECT ... WHERE sold(id) < seats FOR UPDATE`, got the row, and booked that seat again. PostgreSQL returns no row.

**Cause.** Such an update was claimed but not sent. No applier made a version, so the heap told the waiter of no change.

**Fix.** Every update is sent. That removed the `unchanged` key and the record of idle updates, which had patched two other effects of the same shortcut.

**Test.** `transactions::commits::a_waiter_checks_its_row_again_after_an_update_that_changed_nothing`.

**Cost.** Such an update now writes a version on every member, as on PostgreSQL. Logs that have the old marker, a stream without rows, apply as before.
