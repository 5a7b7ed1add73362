# A slot that was read by SQL moved before its caller had the changes

**State:** mended

**Scripts:** `job-that-reads-a-slot-gets-40001-and-loses-its-sales.py` (K316), `polling-consumer-skips-commits-when-its-member-dies.py` (K317)

**Found by** two independent tests, of the connectors and of public bug reports.

**How it showed.** A statement read a slot, lost a row, got `40001`, and found the slot empty at its retry. A consumer whose member died during a call got 0 of 20,000 bookings. One whose member was cut off got `08007` and no rows, and the slot had moved.

**Cause.** `pg_logical_slot_get_changes` and `pg_replication_slot_advance` committed the new position within the call.

**Fix.** The transaction holds the slot and notes how far it has got (`feed/taken.rs`). If it has written, the move is part of its write set. If it has only read, the gateway answers first, waits until the client's kernel has acknowledged the last byte, and then commits the move. An error leaves the slot where it was.

**Test.** `feed::polling`: nineteen ways to end a transaction, the lost row, consumers side by side, a member that dies while it sends, and one that never hears that the slot has moved.

**Cost.** The same two commits for each call. A slot stays held until its transaction ends, where PostgreSQL frees it after the call. A failed transaction gets its changes again, which PostgreSQL's would not. `pg_replication_slots` waits up to a second for another session's call, since an idle client's acknowledgment can take 40 ms. No new format.

**Options that lost.**

- Always handing the move off with the commit. A reader that gets `08007` has no rows, and the slot may have moved: the loss stays for small results.
- Moving at the client's next message. A pool polls through another connection, and would get the same changes again with no fault.
- Never moving at a `ROLLBACK`, or when the client leaves. A script in psycopg2 that never commits, and a pool that rolls back, would get the same changes for ever.
- A lock in the group in place of the logged holder. It would outlast the hand-off by itself, but a replica's clients take no such locks.

**Limit.** A `COMMIT` in the middle of a query string or a procedure moves the slot at once, and the client may lack rows that it was sent before. A proxy's acknowledgment counts as the client's.

A statement that both writes and returns the changes moves the slot with its write. If its outcome is unknown, its client may lack the rows. Moving the slot later would instead count them twice for a function that stores them, and the two cannot be told apart.

**An independent attack** found three holes, all mended and tested. A job that had written and was killed, or rolled back, moved its slot. A mere row lock passed for a write. A client whose machine had vanished kept the slot for a quarter of an hour, which `wal_sender_timeout` now bounds. A second attack found that writes within a savepoint did not count, which is mended too.
