# A procedure ignored its cancel while it waited for the group after a `COMMIT`

**State:** mended

**Script:** cancel-is-ignored-between-transactions.py

**Cause.** That wait is in a callback where no interrupt may be served, on a blocking socket.

**Fix.** It ends as soon as a cancel is pending. The next statement then serves the cancel, and could not read in any case.

**Test.** `a_procedure_that_waits_for_the_group_between_its_transactions_can_be_canceled`.

**Cost.** None.

**Independent attack.** The fix was read, and its script run again. No variant was tried.
