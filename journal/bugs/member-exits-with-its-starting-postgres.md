# A member exited if its PostgreSQL was shut down during its first start

**State:** mended

**Scripts:** `member-exits-if-its-starting-postgres-is-shut-down.py`

**Found by** an independent test of the operator's tools.

**How it showed.** It ended with "exit status: 0", and stayed down.

**Cause.** A first start that fails without a signal is taken for a mistake in the settings.

**Fix.** A postmaster that ends with success has had a signal too.

**Test.** `faults::supervision::a_postgres_that_is_shut_down_during_its_first_start_is_started_again`.

**Cost.** None.
