# The gateway ran a `setval` twice, and two tickets got one number

**State:** mended

**Scripts:** `core-rerun-repeats-setval-and-numbers.py`

**Found by** an independent tester of the core.

**How it showed.** One call set a sequence forward to 1000, and then lost a conflict on a row. Another client drew 1001. The gateway ran the call again, and 1001 was drawn again. Nobody got an error.

**Cause.** `setval` commits apart from its transaction, but did not count as something that a rollback leaves in place.

**Fix.** It does, once it has committed, or if the wait for its verdict ends in an error. One that lost has set nothing, so the `40001` of its own checks is still retried.
One that commits with its transaction, as under a table lock, is run again as before.

**Test.** `transactions::outside_effects::a_statement_that_has_set_a_sequence_is_not_run_again`, which failed before.

**Cost.** A transaction that loses after a `setval` now gets `40001` itself.
A client's own retry sets the sequence again, as it would on PostgreSQL.

**An independent tester of the fix** saw the finder's script pass, and found a regression. The first fix counted a `setval` from before it was sent to the log, so one that had only lost to another member's lease was not retried either.
A lone `SELECT setval(s, nextval(s) + 99)` through three members got `40001` in 87 of 889 calls, and in none of 550 before (`seq-setval-loses-its-retry.py`). Under an advisory lock none did.
That is mended as described above. The test is `data::sequences::a_setval_that_lost_and_so_set_nothing_is_run_again`, which failed with the first fix.

**Independent attack.** A second tester sent 5,249 statements with a `setval` in eleven forms beside sales, with locking off and on, through conflicts, cancels, timeouts and 15 kills, pauses and partitions. Numbers repeated in one form only, with locking on: a `setval` in the `SET` list of an `UPDATE` that waits for its row, which plain PostgreSQL also evaluates twice. Without faults the same load repeated numbers after 97 of 1,272 on the build before the fix; the lone `setval(s, nextval(s) + 99)` now got no `40001` in 755 calls.
