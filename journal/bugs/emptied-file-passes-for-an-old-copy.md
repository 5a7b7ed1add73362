# On early releases of PostgreSQL 15, a `TRUNCATE` could make a sound database pass for a torn copy

**State:** mended

**Scripts:** none; found by reading. We have no such release to run.

**Cause.** A file that [has shrunk with no truncation in the WAL](file-written-while-postgres-runs.md) passed for an old copy. PostgreSQL empties a file in place if the same transaction made it.
15.20 flushes the record of that first. Older code does so only if the relation has a free space map or a visibility map, which a new index has not.

**Fix.** A shorter file is excused if its first page is blank, or newer than the page that is gone. An old copy cannot have a newer one.

**Test.** `faults::damaged_databases::a_file_that_is_emptied_and_filled_again_…`, which does that to the file itself, and failed before.

**Cost.** An old copy whose first page had never been written goes unnoticed.

**Independent attack.** No false alarm came while transactions emptied and filled their own tables beside checkpoints, kills and power cuts, on 15.20. An old copy with a blank first page
is still excused. The excuse also covered a file that a tool had emptied, which is [now judged by the catalog](file-written-while-postgres-runs.md).
