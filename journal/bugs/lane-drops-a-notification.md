# A lane dropped a rule's `NOTIFY` under a cascade

**State:** mended

**Scripts:** `lanes/lane-drops-the-notification-of-a-cascade.py` (K257).

**Found by** an independent test of lanes.

**How it showed.** The listener heard none of five.

**Cause.** A lane refused rules only in the client's own statement, and its hook for utility statements had no case for a lane.

**Fix.** Any utility statement stops the attempt. A lane writes no table that has a rule, or a user's trigger for that command, and uses none with row security.
That also ends two leads: a built-in trigger function passed no check, and a policy could read `xmin`. The second repeated in the test. The difference once seen beside `suppress_redundant_updates_trigger` did not.

**Test.** `transactions::lane_parity`.

**Cost.** Those tables need backends.
