# `move-in` stops for good at a `TRUNCATE` during the copy, or at a domain's `NOT VALID` check

**State:** open

**Scripts:** `move-in-stops-if-a-table-is-truncated-during-the-copy` (K307), and the third story of `move-in-stops-at-some-keys-and-domains` (K309).

**Found by** an independent test of the connectors in 0.2.0.

**How it showed.** A table that the copy has not reached gets an `UPDATE` and then a `TRUNCATE`. Every run then says that the group lacks a row, and `--compare` can wrongly report a difference in the same way.
A row that is older than its domain's `NOT VALID` check is copied, and an update of another of its columns fails at every run.

**Cause.** The copy takes one snapshot and locks no table, and a truncated table looks empty to it. The stream then brings the earlier update. As for the domain, an update sets every column, so the check runs again.

**Fix.** None has been tried yet. Left to try: lock the tables against `TRUNCATE` for as long as the snapshot is read; and leave a column alone if its value has not changed.

**Test.** `open::tools::a_move_outlasts_the_truncation_of_a_table_that_it_has_yet_to_copy`, `open::tools::a_move_follows_the_update_of_a_row_that_is_older_than_its_domains_check`.
