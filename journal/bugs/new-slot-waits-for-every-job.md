# A new slot waited for every open job, and for a temporary slot not at all

**State:** mended

**Scripts:** `new-slot-deadlocks-unseen-with-a-concurrent-drop.py`, `temporary-slot-outlives-its-consumer.py`

**Found by** an independent test of the clients and connectors.

**How it showed.** Beside a `DROP INDEX CONCURRENTLY` that waited for a reader, making a slot waited for that reader too, and for ever if it was the same session. A consumer that reconnected to another member got `42710` for its own temporary slot.

**Cause.** `await_open_jobs` polled for all jobs, outside the lock table. A temporary slot is dropped by its member's upkeep, once a second.

**Fix.** That wait is deleted. A job without its history holds the key `UNTOLD`, for which a new slot waits already. Any other that has begun unrecorded is applied again, now also while the slot is still being made. A name that a temporary slot has is waited for as a held slot is, for 3 s.

**Test.** `feed::slots`: `a_new_slot_does_not_wait_for_a_command_that_waits_for_readers` and `a_consumer_makes_its_temporary_slot_again_through_another_member`.

**Cost.** A true `42710` for a temporary slot comes after 3 s.
