# A member behind a link of seconds found no donor

**State:** mended

**Scripts:** none

**Found by** the work on [slow elections](../slow-elections.md) (K122).

**How it showed.** It voted, and stayed `transferring`.

**Cause.** A stream had 3 s to open, and each answer as long.

**Fix.** The search for a donor allows a minute. It already went on without those that had not answered.

**Test.** `faults::state_transfer::a_member_behind_a_link_of_seconds_finds_a_donor`. It mends the link once the copy has begun.

**Cost.** None.
