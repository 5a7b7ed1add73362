# After a lane, a read that asked for `synchronized` missed a sale

**State:** mended

**Scripts:** `lanes/lane-lets-a-synchronized-read-miss-a-sale.py` (K255).

**Found by** an independent test of lanes.

**How it showed.** An optimistic block with `auto` reads ran a query in a lane, and then set `synchronized`. It read three of three sold seats as free. A backend gives `25001`.

**Cause.** The takeover passed for `SET TRANSACTION SNAPSHOT`, after which no statement has run. So the `SET` passed a barrier that could not move the snapshot.

**Fix.** A takeover has a state of its own: the snapshot is fixed, has been run with, and is not imported.

**Test.** `transactions::lane_parity::when_optimistic`.

**Cost.** None.
