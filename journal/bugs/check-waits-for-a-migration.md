# A check beside a long migration failed commits and stopped sales

**State:** mended

**Scripts:** `check-beside-a-migration-fails-commits-and-stops-sales.py` (K159).

**Found by** an independent test of the operator's tools.

**How it showed.** `interlock check` ran while a client's migration held a table. A sale of another table on that member got `40001` at its `COMMIT`. If that member led, a busy row stopped everywhere for 5 s.

**Cause.** The check takes its locks while the applier is paused. It gave up if it had to wait for a job or a deputy, but not for a client. So that one member stood still for 5 s, lagged and lost its locks.

**Fix.** It gives up if it waits for anybody but autovacuum, which yields by itself (`check/digest.rs`).

**Rejected.** A short `lock_timeout`. Autovacuum's truncation of a table would then end a check now and then.

**Test.** `faults::recovery::a_check_does_not_wait_at_its_mark_for_a_clients_open_migration`.

**Cost.** None. Such a check failed before too. The applier still pauses until the wait is noticed, which is looked for every 100 ms.
