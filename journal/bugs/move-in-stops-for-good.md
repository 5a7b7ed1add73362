# `move-in` stopped for good at a `TRUNCATE` during the copy, or at a domain's `NOT VALID` check

**State:** mended

**Scripts:** `move-in-stops-if-a-table-is-truncated-during-the-copy` (K307), and the third story of `move-in-stops-at-some-keys-and-domains` (K309).

**Found by** an independent test of the connectors in 0.2.0.

**How it showed.** A table that the copy has not reached gets an `UPDATE` and then a `TRUNCATE`. Every run then says that the group lacks a row, and `--compare` can wrongly report a difference in the same way.
A row that is older than its domain's `NOT VALID` check is copied, and an update of another of its columns fails at every run.

**Cause.** The copy takes one snapshot and locks no table, and a truncated table looks empty to it. The stream then brings the earlier update. As for the domain, an update sets every column, so the check runs again.

**Fix.** Once it has read a table, the copy looks whether that has another file than in its snapshot. If so, it notes the old server's present address in the group. Changes to that table may miss their rows up to there, and no further.
`--compare` leaves such a table to `--finish` if it differs. A step that breaks a check is tried once more without the domains' checks that are `NOT VALID` on both sides, and adds them again in the same commit.

**Test.** The three of `feed::moving_old_rows` fail without the fix.

**Cost.** One query for each table. A step with an old value of such a domain runs twice, and is a schema change in the group.

**Rejected.** To lock all tables at the snapshot would hold up the application's `TRUNCATE`, and all who queue behind that, for hours. To leave unchanged columns alone would not help
an `INSERT ... SELECT`, which copies an old value without a check.
