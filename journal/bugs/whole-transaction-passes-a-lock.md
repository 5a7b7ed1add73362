# A transaction that arrived whole passed locks, and refunded its own sale

**State:** mended

**Scripts:** `repeated-request-refunds-a-confirmed-sale.py` (K134), `whole-sale-passes-a-locked-train-and-takes-its-holders-seats.py` (K135), `insert-is-refused-a-seat-that-is-being-canceled.py` (K138),
`first-rider-is-refused-a-seat-that-is-being-canceled.py` (K139), `large-whole-transaction-fails-at-commit-and-is-not-run-again.py` (K142), `pipelined-sale-in-a-convoy-misses-a-confirmed-commit.py` (K170).
K70 and K126 had none. K128 and K129 had this cause and one of their own.

**Found by:** independent tests of sales that arrive whole and of row locks, and a recorded history.

**How it showed.** In the default mode, with no fault:

- The second copy of a request went past its unique key, found its own seat sold, and refunded it: 100 times of 100.
- A function passed a locked train and locked its seats, so the train's holder committed "sold out".
- A lone `INSERT` got `23505` for a value that was being deleted.
- A transaction of 60,000 rows lost at its `COMMIT`.
- A pipeline on a hot row stored a fare from before its last statement was sent.
- An insert with a large `RETURNING` ran twice, and skipped serial numbers.

**Cause.** Such a transaction took no locks for its writes, and was run again with them if it lost. That gives the right rows. But without the lock it runs on into states that no holder would meet,
and whatever it does there without writing that row is not undone: an error, a handler's write, a real lock. Each such way out had to be listed, and the list was never complete.
A convoy also passed one barrier for all its statements.

**Fix.** The shortcut is deleted. Every transaction that is not optimistic takes its locks, and rides in no convoy. The gateway boards only optimistic sessions, and the backend refuses a convoy that would take locks.

**Test.** `transactions::whole`, and `transactions::locking_convoys` for the [convoys that came later](../locking-convoys.md). The stories of K126 are in `transactions::gone_holders`, where the seller now waits.

**Cost.** A round trip to the leader for each row that such a transaction writes. In the default and locking modes a hot row takes one commit at a time, as it always did for sales that come step by step:
600 to 800 a second [where convoys sold 4,500](../../docs/performance.md#contended-workloads). Optimistic transactions lose nothing.

**Tried and failed.** On paper, a plain case in which skipping is right: one statement that writes one row. A trigger, a default, a foreign key or a second unique index makes it several steps, and its errors still tell.
