# A buyer who hung up at its timeout crashed its member

**State:** mended

**Scripts:** `rider-that-hangs-up-at-its-timeout-crashes-every-member.py`

**Found by** an independent test of the core.

**How it showed.** Clients in line for a convoy had a `statement_timeout`, and closed their sockets at about that time. Two of three members panicked within 4 s.

**Cause.** One poll of `Client::ride` closed the conversation, and then found its deadline up. `leave_convoy` took a closed conversation for a broken invariant.

**Fix.** `leave_convoy` leaves a closed conversation as it is, however that was closed. The other waits that poll a conversation, in `still_during`, `commit_job` and `commit_patiently`, were read: each returns as soon as its need has gone.

**Test.** `conversation::tests::a_rider_that_is_closed_just_as_it_leaves_its_line_stays_closed` tries each way to close with three outcomes.

**Cost.** None.
