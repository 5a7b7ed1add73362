# `REINDEX TABLE interlock.applied` took its member out of service

**State:** mended

**Scripts:** `reindex-of-applied-stalls-the-member.py`

**Found by** an independent test of [this fix](rewrite-of-a-catalog-stalls-its-member.md), which caused it.

**How it showed.** The command got `08007`, and its member refused sales for 16 s.

**Cause.** With the table still locked, it advised the others to retry their invalid indexes, and waited until that was applied. The applier needs that table.

**Fix.** A `REINDEX` of a catalog or of one of our tables sends no advice. It has mended no user's index.

**Cost.** None.

**Test.** `ddl::commits::a_reindex_of_the_table_of_positions_does_not_wait_for_its_own_applier`.
