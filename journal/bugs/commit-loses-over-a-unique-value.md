# A rival failed a commit over a deferrable value, or one of an unknown comparison

**State:** mended

**Scripts:** none. We played 7,696 random schedules of two short transactions on 15 kinds of table, at both levels, and played each one with a failed `COMMIT` again on PostgreSQL.

**How it showed.** 28 commits failed with `40001` or `40P01` where PostgreSQL's succeed.

| Case | Cause | Fix |
|---|---|---|
| A deferrable duplicate was taken back, while another updated the value's row. The later commit lost. | The value's lock was free, so it was claimed at the write. | A value that a row has is put off, like one that another has locked. |
| At REPEATABLE READ, a value that was put off lost to its earlier holder. | It was claimed from the snapshot. | Its check claims it, at either level. |
| A deferred check found a duplicate whose delete another member had acknowledged, and gave `23505`. The first new test found this. | No barrier came before a `COMMIT`. | The check of a value that was put off passes one. |
| Without a primary key, the second writer of a row lost only at its commit. | Its statement skipped the check, going by a grant that did not cover the claim on all its values. | In such a table no grant excuses the check. |
| Under an unknown comparison, an update's commit deadlocked with a duplicate that waited for it. | The duplicate waited in the heap, with the lock of all new values in hand. | Updates share the lock of deletes, for which a duplicate waits first. |
| The same, with the writer of any new value that waited for the update's row. | The request that closed a cycle was always its victim. | A statement is chosen before a commit. |

The fixes were first made in the [work that was set aside](../set-aside-work.md), where none of 11,634 schedules then had such a commit. Those were not played again here.
A commit [no longer waits](commit-loses-over-a-row-without-a-key.md) for a new value at all.

**Wrong guess.** By reading we expected the last two only in tables without a key. They need none of that.

**No bug.** 55 more commits failed with a true `23505` or `23P01`, since the delete of their duplicate [had to wait](unique-values-wait-needlessly.md). PostgreSQL answers the same if that delete comes a moment later.

**Test.** `transactions::unique_values`, which tells each story to PostgreSQL too.

**Cost.** One search of the index for each new deferrable value. Under a deferrable constraint that is not put off, an update now waits for the writer of a duplicate.
