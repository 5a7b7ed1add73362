# One rival or schema change kept a thousand sales out of the lane

**State:** mended

**Scripts:** `a-few-buyers-of-one-seat-stop-all-other-kiosks.py` (K264), `create-table-stops-kiosks-that-never-use-it.py` (K265)

**Found by** an independent test of 0.2.0 at its limits.

**How it showed.** Of 1,500 thinking kiosks, 90 wanted one seat, or somebody created a table that nobody used. A member fell from 200 sales a second to 43.

**Cause.** Transactions that were in the lane fell back together, and the predictor took each for one more failed try. It then kept the next 1,023 out, which backends took 24 s to serve. Meanwhile [the lane was lost](member-never-gets-its-lane-back.md).

**Fix.** `Blame::of` names every reason for a fallback, and only a transaction's own statements or slowness count against those that begin alike. A new slot has a reason of its own, `new_slot`. Since any reason can come in a burst, a penalty also ends after a second while the role is short of backends.

**Test.** `transactions::lane_returns::what_others_do_to_its_transactions_keeps_no_sale_out_of_the_lane` fails on 0.2.0. `pool::kiosk_simulation` tries fourteen disturbances on three sizes of crowd and pool.

**Cost.** Work that always fails or meets a rival is now run in the lane first each time. That was not measured.
