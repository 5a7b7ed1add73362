# After `BEGIN`, `now()` was late and notifications arrived within the block

**State:** mended

**Scripts:** `block-has-not-begun-after-begin.py`

**Found by** an independent test of clients.

**How it showed.** A second after `BEGIN`, `now()` was 1 ms old, and a listener had been handed a notification.

**Cause.** The gateway answers `BEGIN` itself, and the backend stays idle until the first statement.

**Fix.** The adoption says when the block began (`session/deferred_begin.rs`), and the gateway holds notifications until it ends. To send `BEGIN` at once would take a backend for each idle block.

**Test.** `clients::clocks::a_block_dates_from_its_begin` and `clients::notifications::no_notification_arrives_within_a_block`.

**Cost.** A function call for each block, in the same write as its first statement.

**What remains.** A block that rides in a convoy dates from its ride. Past 1 MB, notifications are passed on within the block.
