# A returning member chased the log of a lagging one, and stayed out

**State:** mended

**Scripts:** `returning-member-chases-a-lagging-members-log.py`

**Found by** an independent test of the operator's tools.

**How it showed.** The lead changed 34 times in two minutes, and the member never fetched a database.

**Cause.** It asked the only member whose log reached back to lead. That one lagged, and so handed over at once. Each search began anew.

**Fix.** It asks none that lags, and does not ask again until it has got as far as the group was at its last request.

**Test.** `faults::state_transfer::a_member_that_lags_is_not_asked_to_lead_for_its_longer_log`. The second half has none.

**Cost.** A change of leader during such a catch-up costs a transfer.
