# A parallel plan stores a WAL position, or takes a lock without moving its transaction's start

**State:** mended

**Scripts:** `parallel-worker-stores-a-wal-position.py`, `advisory-lock-in-a-parallel-plan-gives-40001.py`

**Found by** an independent test of the core, at `b3742c03`.

**How it showed.** `pg_current_wal_lsn()` was stored in 16 tries of 30, where `0A000` is promised. The next holder of an advisory lock got a needless `40001`.

**Cause.** The leader never hears of a worker's call, and cannot take a snapshot in parallel mode. Only users' functions kept a plan from its workers.

**Fix.** So do the functions that give local numbers, and the built-in ones that we replace.

**Test.** `data::local_ids::a_wal_position_is_refused_although_a_parallel_worker_could_read_it` and `transactions::advisory_locks::a_lock_that_a_parallel_plan_takes_moves_the_start_of_its_transaction`. Both failed on `b3742c03`.

**Cost.** Such a query runs in one process.
