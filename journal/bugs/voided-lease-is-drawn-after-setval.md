# After a `setval`, another member still drew from its lease, and two sales got one number

**State:** mended

**Scripts:** `core-voided-lease-is-drawn-after-setval.py`

**Found by** an independent tester of the core.

**How it showed.** Member 2 sold 1 to 40. Through member 1, `setval(s, max(number))` returned 40. Then each member sold 41. There was no fault, and no two statements overlapped.

**Cause.** A member voids its lease when it applies the `setval`, which may be after that was acknowledged. The sale's claim on the sequence met only `ALTER SEQUENCE`.
A `setval` that went forward, past imported numbers, was passed in the same way.

**Fix.** A `setval` claims the key that drawers share, and loses to none of them. The position that a draw is checked from is now read before the draw. The setter's own draws move past its `setval`, unless another has come between.
A transaction that writes nothing is not certified, so before it commits it passes a barrier, and gets `40001` if it would have lost (`draws::confirm`). It need not if it drew behind a barrier or from a new lease.
A `setval` beyond its own transaction's draw from the newest lease claims nothing, since all other leases lie below that.

A value counts only once its transaction has committed. What a block drew in that moment and then [rolled back](rolled-back-draw-from-a-voided-lease.md) may be drawn again.

**Test.** In `data::sequences_set`: `a_member_that_is_behind_sells_nothing_from_a_lease_that_setval_has_voided` and `a_transaction_that_only_draws_commits_no_value_of_a_lease_that_setval_has_voided`, which failed before.
`a_sale_does_not_lose_to_a_range_that_is_reserved_beyond_it` and `the_only_client_sets_a_sequence_back_between_its_own_sales` are for what must still hold.

**Cost.** Transactions that have drawn and are in flight at a `setval` get `40001`, even if they drew before it. A `setval` can get it beside a large transaction that has drawn and is being voted on.
A lone `SELECT nextval(...)` costs a round trip to a majority, and fails on a member that is cut off. Sales cost no more.

**Attacked** by an independent tester, who found that it [failed sales needlessly with locking on](forward-setval-fails-sales-with-locking-on.md). That is mended.

**Rejected.** A repair that never goes below the mark would not reset an emptied table's sequence, and would not help a constant. Waiting for all members to apply a `setval` would stop it while one is dead.
