# A block that has begun in a lane is refused where one on a backend goes on

**State:** mended

**Found by** the tests of transactions, forced into lanes.

**How it showed.** A member was cut off in the middle of a block with `interlock.consistency = auto`. Its next `DO` got `25006` from the gateway, where a backend runs it.

**Cause.** A transaction that has a snapshot needs no further barrier, unless it is synchronized. The gateway knew only of a backend's snapshot.

**Fix.** A lane's counts too.

**Cost.** None.

**Test.** `transactions::caught_errors::a_caught_refusal_of_a_member_that_was_cut_off_fails_the_commit`, under `scripts/test-lanes`.
