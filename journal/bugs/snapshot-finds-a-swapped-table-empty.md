# A block with one snapshot found a table empty after a swap of schemas

**State:** mended

**Scripts:** `optimistic-block-finds-a-table-empty-after-a-swap-of-schemas.py`.

**Found by** an independent attack on the mends of lanes.

**How it showed.** A migration filled `next.booking` from `live.booking`, and swapped the schemas. An open optimistic block then counted no booking in `live.booking`, and sold the seat again.

**Cause.** A table counted as redefined only if a schema change had locked it, which a schema's rename does not. Backends always had this bug.
Blocks from a lane were spared only because [they passed for imported](lane-fails-a-sale-after-a-migration.md), and the mend of that took the guard away.

**Fix.** The first use of a table gets `40001` if both its schema and its rows have changed since the snapshot, and the snapshot cannot move.

**Options.** Failing every use, as for an imported snapshot, would also fail those who read an unchanged table, or one that they have read before.

**Test.** `transactions::lane_hand_overs::a_snapshot_finds_no_table_empty_that_was_filled_and_swapped_in_by_its_schema`.

**Cost.** That `40001` also comes after a rename that swaps nothing.
