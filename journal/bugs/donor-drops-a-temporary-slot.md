# A donor that stepped aside closed a consumer with a temporary slot

**State:** mended

**Scripts:** `donor-that-steps-aside-drops-a-temporary-slot.py` (K329).

**Found by** an independent test of replicas and the standby site.

**How it showed.** The donor's consumer was closed, and its slot went with it.

**Cause.** Only the pool's pinned sessions kept a donor in service, and any drain ended a replication connection.

**Fix.** Such a connection counts as pinned while it has a temporary slot, an exported snapshot or an open transaction.

**Test.** `faults::donors::a_donor_stays_in_service_for_a_consumer_with_a_temporary_slot`.

**Cost.** Such a donor does not step aside, so its copy needs more WAL.
