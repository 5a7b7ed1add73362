# A pipeline's later statement passes no barrier in a lane

**State:** mended

**Found by** reading, when lanes were merged.

**How it showed.** No stale read was seen. A grant covers all that was acknowledged before its lock was released, so a wait for a lock hid nothing. What was left is a commit that is
acknowledged while an earlier statement runs, which a client can tell by that statement's `nextval` or `clock_timestamp`.

**Cause.** The gateway passes one barrier for all that has arrived before a ReadyForQuery, and leaves the later statements' to the backend. A lane passes none.

**Fix.** Each statement that a lane answers uses up the gateway's barrier.

**Cost.** A barrier for each statement of a synchronized pipeline at READ COMMITTED, as on a backend.

**Test.** `transactions::lane_bypasses::each_statement_of_a_pipeline_passes_a_barrier_of_its_own`.
