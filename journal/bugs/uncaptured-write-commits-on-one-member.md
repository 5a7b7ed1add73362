# A write, or the restart of a sequence, committed on one member alone

**State:** mended

**Scripts:** `uncaptured-write-commits-on-one-member.py`, `truncate-restarts-a-sequence-on-one-member-only.py`

**How it showed.** A query within `CREATE TEMPORARY TABLE AS` deleted from `information_schema` or `interlock.applied`. `TRUNCATE ... RESTART IDENTITY` of a table without partitions restarted one member's sequence.

**Cause.** The guard forgave whatever was written while DDL ran. `TRUNCATE` returned early if it had emptied no table.

**Fix.** DDL is forgiven only catalogs, materialized views, and tables whose files are its transaction's. A commit that stays local is refused if it changed any permanent table. `TRUNCATE` ships its sequences in any case.

**Test.** The first two of `rights::local_commits`.

**Cost.** None.

**Independent attack.** No false refusal was found: `CREATE TABLE AS` over a `DELETE`, temporary or not, `REFRESH ... CONCURRENTLY`, `CLUSTER`, `VACUUM FULL` and `ANALYZE` all work. The first script passes.
