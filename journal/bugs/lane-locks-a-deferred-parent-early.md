# A lane locks the parent of a deferred reference at the statement

**State:** mended

**Found by** an independent test of lanes.

**How it showed.** Two sales each inserted a booking and then locked its train. One got `40P01`, and `SKIP LOCKED` hid the train. PostgreSQL commits both.

**Cause.** The lane made deferred checks at once, so the parent was held `FOR KEY SHARE` from the insert on.

**Fix.** The lane defers triggers as PostgreSQL does, and a statement that leaves one pending falls back. The takeover no longer has to queue such checks again.

**Cost.** A write that sets a deferred reference, or removes its parent, runs in a backend. To keep it in the lane would take a run of the lane and a request for locks at the `COMMIT`. Django defers all its keys, but by default sends values within its texts, which seldom enter a lane anyway.

**Test.** `transactions::lane_answers::a_deferred_reference_locks_its_parent_only_at_the_commit`.
