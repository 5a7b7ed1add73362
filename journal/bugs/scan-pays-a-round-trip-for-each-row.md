# Locking a whole table's rows took minutes, once rows were no longer fetched ahead

**State:** mended

**Scripts:** `schema-change-outlives-history.py`, which overran its 400 s after [that fix](rows-fetched-ahead.md).

**How it showed.** That script and the test of a transaction that is older than the history each lock over a million rows with `SELECT count(*) FROM (... FOR UPDATE)`. The test took 12 minutes.

**Cause.** A round trip for each row, and nothing else. The time is linear in the rows, up to the 32,768 that a statement locks with locking off: about 0.04 ms each through the lock manager's member,
and 0.3 ms through another, on a busy machine.

**Fix,** since replaced by [batches for most statements](../lock-batches.md). A plain sequential scan that is sure to lock the rest of a page asks for those rows together, and gets all or none without waiting (`locks/pages.rs`). No row is fetched ahead.
[The README](../../crates/extension/src/locks/README.md#lock-first) has the conditions, and says why no query can tell. The script now takes 32 s.

**Test.** `transactions::lock_batches`. The first counts the round trips, and fails without the fix. The others check that a scan holds nothing early.

**Cost.** A request that is wasted, for each page with a row that is not free. The lock protocol has one more policy.

**What remains.** Every other statement still pays for each row: writes, scans of an index, sorts, joins, limits, cursors, and conditions with parameters or with operators that might fail.
There the order of locking is promised, or an error or an early end would show what was locked too soon.

**Independent attack.** No query was found that can tell. Tried in both modes: `CREATE TABLE AS`, a rollback to a savepoint, a caught `lock_timeout`, upgrades from `FOR SHARE`, keys that change during the wait,
and 496 random schedules. Six clients on three members then ran about 1,500 such scans beside lockers of single rows. No row had two holders, no holder saw an old value, no sale was lost, and no lock was left.
