# A waiter in a lane ended its member

**State:** mended

**Found by** an independent test of the lane.

**How it showed.** With `interlock.consistency = auto`, a statement waited in a lane for a row while its member fell a second behind. When its client sent anything more, the member panicked.

**Cause.** The conversation looked at the message again, and now wanted a barrier for it. So the shell gave the request for locks up, but the result stayed held back, with nobody to ask for its locks.

**Fix.** A statement that has run needs no further barrier. If the shell gives a request up for any other reason, the statement goes to the lane again.

**Test.** `transactions::lane_run_ahead::a_first_statement_that_waits_for_a_row_goes_on_although_its_member_has_grown_stale`.

**Cost.** None.
