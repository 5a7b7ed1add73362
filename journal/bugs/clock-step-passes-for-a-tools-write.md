# A crash just after a step of the clock costs a member its database

**State:** open

**Scripts:** none

**Found by** the author of [the mend for steps back](clock-that-is-set-back-discards-the-database.md) (K55).

**How it showed.** The member fetches the database. If all do so, the group waits for `accept-copy`. A `chown -R` after a step back and a crash can do the same. Nothing is lost.

**Cause.** A file that PostgreSQL writes between a step forward and the next heartbeat has a time long after the last one.

**Why it stays.** A file that a tool wrote after the crash has just such a time. Its pages need not tell, since a copy from after the last checkpoint began has pages as recent. To excuse the one would serve the other. No fix was tried.

**Test.** `open::disks::a_crash_just_after_the_clock_has_stepped_forward_keeps_the_database`.

**Considered, and not built.** The heartbeat could note how the clock stands to the time since boot, and a start could allow for a step of that size. But a reboot loses that measure, and if the step came after the crash,
a tool's write would be excused. A timer that fires when the clock is set would narrow the window, and not close it.
