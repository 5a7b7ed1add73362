# Over a slow link, a free row was skipped or timed out

**State:** mended

**Scripts:** `skip-locked-skips-a-row-that-was-given-back.py` (K146), `lock-timeout-fails-a-write-of-a-row-that-nobody-holds.py` (K149)

**Found by:** an independent test of row locks, and an independent review of the design.

**How it showed.** With 1.5 s on the holder's link, `SKIP LOCKED` skipped a row after its `ROLLBACK` was answered. With a `lock_timeout` below the round trip to the leader, a lone client got `55P03`.

**Cause.** The wait for the manager to confirm a release ended after a second, and a lagging member did not wait at all. `lock_timeout` timed the whole request.

**Fix.** A rollback and a commit wait for that confirmation until it comes or their member is out of touch. A request that does not wait is not timed. One whose time is up asks once more without waiting.

**Test.** `transactions::distant_locks`.

**Cost.** While there is no manager, the end of a transaction that has locks waits for the next one. `55P03` comes one round trip later.

**Tried and failed.** On paper, having a member that is cut off wait too. It cannot learn of its eviction, so its `ROLLBACK` would never be answered. Its rows stay locked until then, as those of a lost connection do in PostgreSQL.
