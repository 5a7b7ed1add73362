# A take-over refused a replica that had a sound database

**State:** mended

**Scripts:** `take-over-refuses-a-replica-that-has-a-sound-database.py` (K326).

**Found by** an independent test of replicas and the standby site.

**How it showed.** A replica waited for a donor when the voters were lost. Every take-over ended in "member N is transferring".

**Cause.** It stayed behind the log of a leader that was gone, and kept its PostgreSQL stopped.

**Fix.** A member that has had no leader for 1.5 s is behind nobody, and goes back to its database. So does a replica whose database has failed. If the longest log is that of a copy which was cut short, the command says at once which members to stop and leave out.

**Test.** `operations::lost_sites::a_site_that_is_lost_while_the_replicas_copy_leaves_one_that_can_take_over`.

**Cost.** A member that waits for a donor starts and stops its PostgreSQL if the group has no leader for a while. The members that are left out must be added again: the command does not drop their logs for them.
