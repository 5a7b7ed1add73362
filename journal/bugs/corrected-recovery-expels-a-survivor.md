# A corrected recovery expelled the survivor that it named

**State:** mended

**Scripts:** `corrected-recovery-expels-the-survivor-that-it-names.py`

**Found by** an independent test of the operator's tools.

**How it showed.** Member 2 died after the recovery of `1,2` had logged its membership. The order `1,3` then expelled member 3, and the group stayed down.

**Cause.** The new leader committed its empty entry first, and with it the earlier membership.

**Fix.** A recovery's leader logs its membership at once, and commits nothing short of it. So an order is carried out at one stroke, and until then counts for nothing against a longer log.

**Test.** In the simulation, `an_order_can_be_corrected_while_its_membership_is_logged_and_not_committed`. The script kills member 2 after the first commit, which now completes the recovery. It must kill it once the log has grown.

**Cost.** None.
