# The locks of bulk statements and loads made deadlocks that PostgreSQL would not have

**State:** mended

**Scripts:** `bulk-update-gives-a-sale-a-false-deadlock.py` (K349), `skip-locked-deadlocks-a-bulk-delete.py` (K350) and `new-leader-deadlocks-two-loads.py` (K351)

**Found by** an independent test of 0.2.0's convoys and bulk locks.

| How it showed | Cause | Fix |
|---|---|---|
| A sale got `40P01` beside an `UPDATE` of 20,000 rows. | The manager did not know that the statement could do without all rows, and refused the request that closed the cycle. | An optional request gives way first in any cycle. |
| A `DELETE` of 30,000 rows got `40P01` at every try beside one `SKIP LOCKED` worker. | The worker waited for the table with its row in hand. | It gives the row back, waits, and asks again. So does a search among equal rows, with its number. |
| Two loads of different rows deadlocked after a change of leader. | Only the old manager had their folds' keys, so each became coarse and kept the other out. | A member keeps up to 2 million keys, and declares them. |

No message is new. An optional request is known by its form, and the keys travel as declarations and foldings, which a manager of 0.2.0 understands too.

**Test.** `a_try_for_all_rows_gives_way_to_the_request_that_closes_its_cycle` in `locks/src/deadlock.rs`, `transactions::bulk::a_request_that_skips_waits_for_a_bulk_statement_without_its_row`,
and `under_a_new_manager_a_fold_keeps_out_just_whom_it_did` in `locks/src/manager.rs`.

**Cost.** Up to 32 MB for each member during a load. A new manager takes in those keys before it grants anything, which has not been timed.

**A failed attempt.** The search among equal rows first took the table before its number. An independent test found that it then waited for a bulk statement whose rows it should skip
(`skip-locked-waits-for-a-bulk-statement.py`). The test in `transactions::bulk` now skips such a row too.

**Rejected.** Letting two coarse folds pass each other. Both could then hold one row, and the loser would hear of it only at its `COMMIT`.

**What remains.** Two folds are still both coarse under a new manager if both their members have dropped their keys. That takes over 2 million keys on each, or on one member several loads whose two largest must go.
