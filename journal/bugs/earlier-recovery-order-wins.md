# An earlier `recover` order replaced a later one, and expelled a named survivor

**State:** mended

**Scripts:** `earlier-recover-order-overrides-a-later.py`

**Found by** an independent test of the operator's tools.

**How it showed.** Member 1 waited with the order `1,2`. Machine 3 booted, so the operator gave `1,2,3` on member 2. The two went on without 3, and without its 20 confirmed sales.

**Cause.** Every survivor repeated the order that it held, and took whichever it had heard last.

**Fix.** The survivors are all whom any standing order names (`consensus/src/node/recovery.rs`). A vote carries the order that was given on the voter, so no election can overtake it. A member that is left out may still tell of an order until the recovery is logged.

**Options.** A time in each order would trust the clocks of machines that have just lost power. To elect nobody while orders differ would be as safe, but would stop a recovery whose meaning is plain.

**Test.** `an_earlier_order_for_a_recovery_expels_nobody_whom_a_later_one_names` and `an_order_for_a_recovery_is_narrowed_on_the_member_that_was_given_it`, in the simulation.

**Cost.** An order can be narrowed only on the member that was given it, and is no longer passed on by others. A vote has one more field.
