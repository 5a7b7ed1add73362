# A suspect that needed `vouch` said only "replaying the log"

**State:** mended

**Scripts:** `waiting-suspect-says-that-it-replays.py`

**Found by** an independent test of the operator's orders.

**How it showed.** One member of three rebooted while another could not write its generations. It stayed `recovering`, and named neither that member nor the command that ends the wait.

**Cause.** A status said what a member waits for only while there was no quorum.

**Fix.** It also names the voters that have not stored a suspect's start, and `interlock vouch`.

**Options.** Every suspect waits a moment for that word, and scripts act on the advice. So it comes only after 1.5 s.

**Test.** `faults::forks::a_vouch_clears_a_member_whose_start_another_cannot_store`.

**Cost.** None.
