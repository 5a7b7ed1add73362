# `vouch` counted a dead member, and reported success

**State:** mended

**Scripts:** `vouch-counts-a-dead-member-and-reports-success.py` (K199)

**Found by** an independent test of the operator's tools.

**How it showed.** After a power cut, one member stayed down, and another booted and died. `vouch` exited with 0, and the group stayed down.

**Cause.** It counted every member that had ever been heard.

**Fix.** It succeeds only once a leader is known.

**Options.** To count only recent contacts would still be wrong for seconds after a death, and would refuse members that are only slow.

**Test.** `operations::changes::a_vouch_fails_if_a_member_that_it_needs_has_died_again`.

**Cost.** The command waits for the election, and fails only after 20 s in this case.
