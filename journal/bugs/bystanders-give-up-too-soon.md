# Sales that waited behind a stubborn backend got `25006` after 5 s

**State:** mended

**Scripts:** `slow-statements-disconnect-their-whole-role.py`, in a copy with optimistic writers whose two backends are stopped for a set time.

**Found by** the [rerun of earlier findings](../earlier-findings.md) (a part of K41).

**How it showed.** Two [statements that ignore interrupts](stubborn-statement-takes-its-member-out.md) held up a member's applier for 7 s. Of 30 sales on another table, 27 got `25006`. At `de37ec2` all committed. With 3 s both builds commit all, and with 12 s neither commits any.

**Cause.** Statements now wait at a barrier, and that failed as soon as the member stepped aside, after 5 s.

**Fix.** A barrier that has begun waits as long again for a member that a backend holds up (`flow::outlasts_hold_up`). If the member is back by then, it begins anew. New statements and logins are refused as before, and so go elsewhere.

**Wrong guess.** We first changed only the barrier. The gateway looked at the standing by itself, and refused the waiting statement.

**Rejected.** Stepping aside only after 10 s, as `de37ec2` did, would keep new clients from the members that can serve them.

**Test.** `faults::slow_members::a_sale_that_is_under_way_outlasts_a_stubborn_backend_that_makes_its_member_step_aside`.

**Cost.** If the backend stays, those clients are refused up to five times the staleness bound later.
