# A convoy at REPEATABLE READ tripped the audit of claims

**State:** mended

**Found by** an independent test of convoys.

**How it showed.** In a debug build the `COMMIT` of a convoy failed with `XX000`, "is older than its lock". It took a follower with a foreign key, and any commit between that rider's end and the hand-off.

**Cause.** At that level a reference is claimed from the position that is visible at the cut. A lone transaction has all its locks by then. A follower is cut when it ends, and gets its locks at the hand-off.
Its other claims were marked as left to the verdict, and this one was not.

**A release build lost and misjudged nothing.** The audit asks whether a rival could fail the `COMMIT`, and not whether one could be missed. An earlier position only makes the certifier look at more commits.
Up to that position the heap held the parent `FOR KEY SHARE`, so no applier had removed it. A later removal beats the claim. The convoy then loses, which its riders never hear.

**Fix.** All claims of a follower that owes its locks are so marked (`row_locks/rows.rs`). The audit still demands a lock for each.

**Test.** `transactions::locking_convoys::a_reference_at_repeatable_read_is_certified_from_before_its_owed_lock`. Its second half deletes the parent while the lock is owed, and before the convoy's member has applied that.
36 clients also sold for 15 to 20 s in each mode that takes locks, in ten ways, beside deletes of their parents. Neither a release build before the fix nor a debug build after it left an orphan or told a sale wrongly, and no assertion failed.
