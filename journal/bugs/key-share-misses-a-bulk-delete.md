# A booking referred to a row without a key that had been deleted

**State:** mended

**Scripts:** none. It came with [the fix for skipped rows](key-share-skips-a-row-without-a-key.md), and was found by an attack on that.

**How it showed.** With locking on, a transaction updated over 8,192 rows of a table without a key, and then deleted one of them and its bookings. `FOR KEY SHARE SKIP LOCKED` through another member
still got that row, and booked it. Both committed. Three lesser faults came to light with it:

- Past 8,192 updated rows, `FOR KEY SHARE SKIP LOCKED` still skipped rows that were only being updated.
- Under a snapshot from before an update, it got the new values. So it could drop a row that PostgreSQL returns.
- A transaction whose `FOR KEY SHARE` had waited for an update got `XX000` at its commit, if it went on to rewrite the table and lock a row there.

**Cause.** The update leaves its claim against `FOR KEY SHARE` to the commit, and counts on a later delete's lock. A bulk statement takes none.
The search among equal rows reported every other version as new. And the places of versions were remembered across a rewrite.

**Fix.** The delete makes that claim itself. A transaction that can make no more claims, or has too many rows to follow, claims all its updated rows from an earlier position. So any update may be passed.
The search keeps the old values unless the writer held the row `FOR UPDATE`. The places are forgotten at each cut.

**Test.** In `transactions::twins`: `key_share_neither_skips_nor_outlasts_a_row_of_a_very_large_update`, `key_share_that_skips_gets_the_values_of_its_snapshot` and
`key_share_that_has_waited_commits_after_its_table_is_filled_anew`.

**Cost.** Past 8,192 such rows, the updater and whoever has passed it do not wait for each other, and the second to commit gets `40001`.

**Independent attack.** Over 200 random pairs of an updater that then deletes and a buyer with `FOR KEY SHARE`, under locking: 3 to 8,300 rows, equal rows, the limit spent on another table or in a
savepoint, `MERGE`, `TRUNCATE`, a schema change in between, and both orders of commit. No booking outlived its row. In about 50 of them one side got `40001`, and in four `40P01`. Partitions were not tried.
