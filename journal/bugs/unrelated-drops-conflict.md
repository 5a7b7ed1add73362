# One `regclass` column made all drops conflict

**State:** mended

**Scripts:** `unrelated-drops-conflict.py`

**Found by** an independent test of the clients. `b3742c03` does not have it.

**How it showed.** `DROP TABLE` got `40001` beside an open transaction that had dropped an unrelated table.

**Cause.** With such a column, a drop adds rows to `interlock.dropped`. The footprint took that for a catalog which it does not know, and so the drop wrote *everything*.

**Fix.** That table is left out of a statement's footprint.

**Cost.** None.

**Test.** `ddl::commits::unrelated_drops_both_commit_in_a_database_that_can_name_their_tables`.
