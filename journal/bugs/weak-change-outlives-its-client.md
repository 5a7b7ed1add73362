# A schema change that waited for a weak lock outlived its client

**State:** mended

**Scripts:** `weak-schema-change-stays-queued-after-its-client-has-gone.py` (K74)

**Found by** an independent check of the known bugs.

**How it showed.** `ALTER TABLE ... SET (fillfactor = 50)` stayed queued, and committed 15 s after its client had gone.

**Cause.** The gateway was told only of waits for the group's strong locks. This one is in PostgreSQL, which tells nobody.

**Fix.** A schema change or a `LOCK TABLE` counts as waiting for as long as its statement runs.

**Cost.** Such a statement also ends if it is at work 5 s after its client has gone. Its job would have been canceled likewise.

**Test.** `ddl::migrations::a_change_that_waits_for_a_weak_lock_ends_with_its_client`.
