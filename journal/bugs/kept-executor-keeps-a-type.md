# A prepared `pg_input_is_valid` used an earlier run's type

**State:** mended

**Scripts:** `kept-executor-checks-a-value-against-an-earlier-type.py`

**Found by** an independent test of clients and sessions (K284).

**How it showed.** From PostgreSQL 16 on, "12" passed as a date after a run of integers, for another client too.

**Cause.** The function caches a parameter, which PostgreSQL takes to be constant for one executor, and we keep executors.

**Fix.** No executor is kept that calls a stable built-in function whose name begins with `pg_`. That is a list, and no proof: the finder ran 1,400 functions, and only this one and `pg_input_error_info` were wrong.

**Test.** `clients::predecessors::a_prepared_check_of_a_value_goes_by_its_own_type`, from 16 on.

**Cost.** Statements that ask about the system are built anew for each run.
