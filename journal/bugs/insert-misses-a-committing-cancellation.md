# An insert was refused a seat whose cancellation was committing

**State:** mended

**Scripts:** `insert-is-refused-a-seat-whose-cancellation-is-committing.py`

**Found by** an independent test of row locks. `b3742c03` has it too.

**How it showed.** Ann deleted a booking, and Bob inserted its seat while her `COMMIT` was under way. About one in twenty got `23505` or `23P01`. On PostgreSQL he always waits and succeeds.

**Cause.** A request that need not wait gets its position from the certifier's claims. Beside a primary key, a value that is given up is locked and not claimed. So between her verdict and its applying, his grant did not bring her commit.

**Fix.** A write that finds its value taken passes a barrier after its grant. A unique value is looked up beforehand. An exclusion constraint's own check passes it when it first finds another's row. A deferred value passes one after each grant.

**Test.** The four tests of `transactions::reads` that end in `while_it_runs`. None shows the deferred case.

**Cost.** One more index search for each new unique value other than a primary key, and one more round trip before a duplicate's error.

**Options.** To name the latest position in every such grant would make each insert wait for its member's appliers. To claim the value that is given up would fail inserts with an older snapshot, which PostgreSQL lets through.
