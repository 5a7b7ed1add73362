# A large transaction stopped locking

**State:** mended

**Scripts:** `row-past-the-lock-limit-guards-nothing` (K119), `rival-fails-the-commit-of-a-large-load` (K4). K5 had none.

**Found by:** ourselves, by reading, and we called it a limit. An independent trial of the known bugs sold a number twice by it.

**How it showed.** Past 131,072 locks a load's keys kept nobody out. A rival was told that it had inserted one of them, and the load's `COMMIT` got `40001`. Past 4 million claims it was the sale that lost its `COMMIT`.

**Cause.** A lock takes several hundred bytes in the manager, so their number was bounded, and writes went on under their claims.

**Fix.** Older locks are [folded](../../crates/locks/README.md#folds) into sets of bare keys, which keep out just whom the locks did. Past 4 million keys the largest set is dropped, and its transaction has every free row of that table.
No request is refused any more, so the paths that went on without a lock are gone, with the tracking of what was read after them.

| Other option | Why not |
|---|---|
| Lock the table `EXCLUSIVE` at 131,072 | Two loads of one table deadlock, and every such load stops its table's sales. |
| Fail with `53200` | It refuses ordinary loads. |
| A Bloom filter of the keys | Two loads of millions of rows would always find a false match in each other's, and deadlock. |

**Test.** In `transactions::bulk`: `a_load_of_any_size_and_a_rival_for_any_of_its_rows_wait_for_each_other` and `folded_locks_*`. The unit tests of `folds.rs`.

**Cost.** A round trip for each 1,024 locks, and up to 80 MB in the manager. Past 4 million locks, or past 131,072 if the manager changes, a load holds up its table's other writers until it ends,
and one who then deadlocks with it gets `40P01`. Optimistic writers of a table yield to any fold in it. A rollback to a savepoint keeps the keys that went into an older fold. Requests name their table, in format 8.

**Independent attack.** `lock_timeout` did not end a wait behind a coarse fold, since the last try was queued too (`lock-timeout-is-ignored-behind-a-fold.py`). It is now refused.
The test is `the_last_try_after_a_timeout_does_not_wait_for_a_coarse_fold`.

The same test found that a function could catch the `lock_timeout` of a lock that its caller owed, and commit its fallback (`function-catches-its-callers-lock-timeout.py`). A plan that calls a user's function now owes nothing, and so pays
a round trip for each row. That also covers `insert-without-a-rival-misses-a-holder.py`. By reading, a trigger that queries only for some rows can still catch one. The test is `transactions::bulk::a_function_does_not_catch_its_callers_lock_timeout`.
