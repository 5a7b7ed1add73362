# Two clients' savepoints make a third's first statement crash PostgreSQL

**State:** mended

**Scripts:** `others-savepoints-crash-postgres.py`

**Found by** an independent test of how rows are captured. `b3742c03` has it too.

**How it showed.** One open transaction had written under a savepoint, and another under more than 64, as a trigger with an `EXCEPTION` block does. The next `SELECT 1` crashed that member.

**Cause.** A copy of an overflowed snapshot keeps its count of subtransactions, and has no list. A transaction's start read that many from the null pointer.

**Fix.** It takes none from such a snapshot, and looks up their parents as before. The two other readers of that list are safe: one checks, and one reads no copy.

**Test.** `transactions::snapshots::a_transaction_begins_beside_others_with_few_and_many_savepoints`.

**Cost.** None.
