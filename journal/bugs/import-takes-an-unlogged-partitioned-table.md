# An imported partitioned table stored primary keys twice

**State:** mended

**Scripts:** `import-takes-an-unlogged-partitioned-table.py` (K183)

**Found by** an independent test of backups, imports and upgrades.

**How it showed.** An `UNLOGGED` table that was partitioned by an enum's hash passed the import, and members then put one key into different partitions.

**Cause.** The survey looked for unlogged plain tables, and the other checks only at logged ones.

**Fix.** An import refuses it, as `CREATE` does.

**Options.** A group's own backup is restored in spite of it, since stored data must open.

**Test.** `operations::import::an_unlogged_partitioned_table_is_not_imported`.

**Cost.** None.
