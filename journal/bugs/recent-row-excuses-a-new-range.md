# The update of a recent row excused the claims of a new range

**State:** mended

**Scripts:** `large-transaction-breaks-an-exclusion-constraint` (K133).

**Found by:** an independent test of transactions and conflicts.

**How it showed.** A transaction booked 3,000 seats, a rival booked one of them for a wider range, and the first then moved a recent row to that seat. Both committed, and the constraint was broken on every member.

**Cause.** The cut dropped each shared claim that the update of a recent row had made, taking it for a kept value. But a new range shares the cells above its own, and that claim had to hold from earlier.

**Fix.** In a table with an exclusion constraint, the cut drops no such claim.

**Test.** `transactions::bulk::a_large_transaction_that_moves_a_recent_row_breaks_no_exclusion_constraint`, whose rival ignores locks.

**Cost.** None that we know of.
