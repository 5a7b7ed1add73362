# The gateway ran a `setval` twice, and two tickets got one number

**State:** mended

**Scripts:** `core-rerun-repeats-setval-and-numbers.py`

**Found by** an independent tester of the core.

**How it showed.** One call set a sequence forward to 1000, and then lost a conflict on a row. Another client drew 1001. The gateway ran the call again, and 1001 was drawn again. Nobody got an error.

**Cause.** `setval` commits apart from its transaction, but did not count as something that a rollback leaves in place.

**Fix.** It does, from just before it is sent to the log, since the wait for its verdict can be interrupted. Its own checks come before that, so their `40001` is still retried.
One that commits with its transaction, as under a table lock, is run again as before.

**Test.** `transactions::outside_effects::a_statement_that_has_set_a_sequence_is_not_run_again`, which failed before.

**Cost.** A transaction that loses after a `setval` now gets `40001` itself. So, with locking off, does a `setval` that has waited a second behind an open `ALTER SEQUENCE` on another member.
A client's own retry sets the sequence again, as it would on PostgreSQL.
