# A late departure let the group void a confirmed commit

**State:** mended

**Scripts:** `late-leave-voids-a-confirmed-commit.py` (K324).

**Found by** an independent test of replicas and the standby site.

**How it showed.** A leader was cut off as a voter became a replica, and returned after that member had its vote again. A later commit applied only on that member, was confirmed, and was voided.

**Cause.** `Leave` named no start, so it counted whenever it arrived. The group then no longer waited for that voter's report.

**Fix.** The leader logs `Absent`, which does nothing if anybody has started since. A change of role makes the next start a plain one. That still left a member which never noticed that it was a replica, and a `Leave` from a leader of 0.2.0. So a voter that reads of its own departure logs a new start, and applies nothing more until that is in the log.

**Test.** `operations::lost_sites::a_departure_that_is_logged_after_its_member_votes_again_costs_no_commit` forces the order with disks that hang. The model of voiding has switches now, noticed or not, and finds a loss if a voter serves past its departure.

**Cost.** Such a voter applies nothing for one round of the log. No new format.
