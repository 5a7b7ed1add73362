# After a lane, a block got `40001` for a migration of a table that it had not used

**State:** mended

**Scripts:** `lanes/lane-fails-a-sale-after-a-migration-of-another-table.py` (K262).

**Found by** an independent test of lanes.

**How it showed.** Three of three optimistic sales failed.

**Cause.** [The takeover passed for an import](lane-lets-a-synchronized-read-miss-a-sale.md), whose snapshot may use no table that was redefined since.

**Fix.** The same.

**Test.** `transactions::lane_parity::when_optimistic`.

**Cost.** None.
