# A member that stalled and was then killed discarded its database

**State:** mended

**Scripts:** `stalled-member-discards-its-database.py`, from the stress test of `de37ec2`.

**How it showed.** The member's process stood still for five seconds, or had no descriptors, while its PostgreSQL wrote. After the crash it fetched the whole database.

**Cause.** PostgreSQL was taken to have ended within two seconds of the last heartbeat, which another process writes.

**Fix.** The postmaster stamps a file of its own twice a second, from a timer and through a descriptor that it inherits (`extension/src/pg/pulse.rs`). The two seconds count from the later of the two.
The pulse only bounds PostgreSQL's end. A heartbeat also says that the tripwires were intact, so a table's file that was written between the two is still judged by its pages.

**Rejected.**

- *More slack* only moves the limit, and excuses a status file that is put back within it.
- *The time at which the postmaster removed its socket* is missing if all are killed together, as in a control group.
- *A background worker* costs a process, and ends before the last checkpoint.

**Test.** `faults::clocks::a_member_that_stalls_before_it_dies_keeps_what_postgres_wrote_meanwhile`.
