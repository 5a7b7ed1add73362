# A pending detach could not be finalized once a column of its key had been renamed

**State:** mended

**Scripts:** none; found by attacking [this fix](pending-detach-cannot-be-finalized.md)

**How it showed.** After a canceled `DETACH PARTITION CONCURRENTLY` and a `RENAME COLUMN` on the parent, `FINALIZE` gave `XX000 unexpected varattno`.

**Cause.** Such a partition does not follow its parent's renames, and its bound is matched to its columns by name. By reading, a swap of two names would have left it a constraint that its rows break.

**Fix.** While the detach is pending, a table above it cannot rename a column that the partition has. That is refused with `0A000`; few would send it. A name that has already diverged can be changed back.

**Test.** `ddl::online::a_pending_detach_is_finalized_although_the_parent_has_gained_a_column`.

**Cost.** That refusal.

**Independent attack.** Twelve kinds of change to the tables above a pending partition, and seven from a snapshot that was older than the detach. They found [wrong answers](pending-detach-hides-its-rows.md), which are mended.
