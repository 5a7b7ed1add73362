# A migration waited for an idle reader of another table

**State:** mended

**Scripts:** `lanes/migration-waits-for-a-reader-of-another-table.py` (K261).

**Found by** an independent test of schema changes.

**How it showed.** `ALTER TABLE` of a busy table had not ended after 30 s.

**Cause.** A lane published its oldest holder for each of 251 slots, which tables shared by their OIDs.

**Fix.** Each slot names its table and mode. Only a lane that holds more than 256 such locks at once has the youngest share one.

**Test.** `transactions::lane_hand_overs::a_migration_waits_for_no_reader_of_another_table`.

**Cost.** 2 kB more of shared memory for each backend.
