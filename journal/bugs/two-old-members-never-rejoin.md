# Two members with old disks heard the leader, and never reached it

**State:** mended

**Scripts:** none.

**How it showed.** Two members came back with disks from before the other three had joined. They waited for a donor for good, since none of the three "answered".

**Cause.** A member kept only the last list of members that it had heard. Each of the two heard the other's old list last, which had no address of the three.

**Fix.** A member also dials a caller at the address that the caller gives for itself.

**Test.** `faults::forks::two_copies_from_when_the_group_had_two_members_…`. The order of the greetings is not forced: without the fix it failed in two runs of twelve. In `peer`, `an_old_list_of_members_…` forces it.

**Cost.** None.

**Independent attack.** Its test was run again. By reading, a caller's address is kept only once the caller is accepted, and only while it is connected. Nothing was found.
