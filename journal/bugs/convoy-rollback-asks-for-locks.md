# A convoy's rollback first asked for the locks that it owed

**State:** mended

**Scripts:** `convoy-rollback-settles-its-debts.py`

**Found by:** an independent test of convoys.

**How it showed.** `ROLLBACK` failed with `55P03` if such a lock was held. If a rival had committed that row, the rollback and the applier waited for each other, until the backend was terminated after 400 ms.
It was seen only in a convoy that was conducted by hand.

**Cause.** Debts were settled after every utility statement, and `ROLLBACK` aborts only after that.

**Fix.** A follower does not settle there. The hand-off does so, and a rider with a utility statement is unfit anyway.

**Test.** `a_convoy_rolls_back_without_the_locks_that_it_owes`, in `transactions/locking_convoys.rs`.

**Cost.** None.
