# A dead member's order blocked the recovery that left it out

**State:** mended

**Scripts:** `dead-members-order-blocks-a-recovery.py`

**Found by** an independent test of the last mend of `recover`.

**How it showed.** Member 1 was ordered `1,2,3` and died. Member 2 was ordered `2,3`, and member 3 waited for 1 until it was restarted.

**Cause.** Orders add up, since nothing showed which was the later.

**Fix.** An order travels with its age, by its own member's clock. One that gives up a member which was silent before it was given ends that member's order. The test of the converse showed a loss: a survivor that knew of a wider order voted for a candidate that did not. A vote now names the survivors, and counts only for a candidate that awaits them all.

**Options.** A timer alone would let an earlier, narrower order win while the giver of the later one restarts. We first asked for half a second of silence before the order, and the script gave it sooner.

**Test.** In the simulation, `a_later_order_ends_that_of_a_member_which_it_gives_up` and `an_earlier_order_does_not_end_…`.

**Cost.** Two messages of format 9 have a new field.
