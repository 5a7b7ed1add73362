# A member with a new address never returned

**State:** mended

**Scripts:** `member-with-a-new-address-never-returns.py` (K200)

**Found by** an independent test of the operator's tools.

**How it showed.** After a change of `peers.advertise` it stayed `recovering`, and said only "no word from 1, 2".

**Cause.** Nothing read the setting after `init`. The others answered at the address in the log.

**Fix.** A member greets with the address in its settings, and has the leader log it (`member/src/enrolment.rs`).

**Options.** To refuse to start would have told the truth, but left a whole transfer as the only way to move.

**Test.** `operations::changes::a_member_returns_at_a_new_address_and_the_group_logs_it`.

**Cost.** A wrong `peers.advertise` now takes effect. Members that all move at once need seeds to find each other.
