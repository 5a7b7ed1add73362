# A preloaded library's hook draws from a sequence in a lane, unrefused

**State:** mended

**Found by** the tests of transactions, forced into lanes.

**How it showed.** A statement whose hook calls `nextval_internal` succeeded, where a backend gives `0A000`. That call changes the sequence on one member alone. By reading, a hook's notification stayed with the lane too.

**Cause.** A backend points libraries' links at our functions when it analyzes or starts a statement. A lane skips both of those hooks.

**Fix.** A lane points them as it begins a transaction. A draw or a notification is then an error there, so the statement falls back.

**Cost.** One look at the loader's count every 100 ms.

**Test.** `transactions::outside_effects::a_statement_leaves_its_lane_if_a_librarys_hook_draws_or_notifies`.
