# An accepted copy was forgotten when another member rebooted

**State:** mended

**Scripts:** `accepted-copy-is-forgotten-and-the-group-stays-down.py` (K328).

**Found by** an independent test with recorded histories.

**How it showed.** `accept-copy` succeeded, and the last member with a witness rebooted. Nobody stood for election.

**Cause.** The running member kept [the operator's word](accepted-copy-is-forgotten.md) only if it was needed at that moment.

**Fix.** It keeps it whatever the others show, as it did after a restart.

**Test.** `faults::state_transfer::an_accepted_copy_stays_so_when_the_last_member_with_a_witness_reboots`.

**Cost.** The group begins a new timeline after every `accept-copy` on an incomplete log, among up to four voters.
