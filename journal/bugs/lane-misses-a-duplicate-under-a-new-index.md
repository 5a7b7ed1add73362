# A lane sells a seat twice under a new partial index

**State:** mended

**Found by** an independent test of lanes.

**How it showed.** A row was updated in place, and a partial unique index was built afterwards. A transaction in a lane wrote another row of that table, and then a duplicate of the first. It committed on every member.

**Cause.** The search for a duplicate first asks whether the index has any entry at all, with `SnapshotAny`. Once the transaction had written the table, that scan was merged with its log. The merge computed each entry anew from the first version of its chain. That version was dead and failed the predicate, so the entry was skipped.

**Fix.** A scan with `SnapshotAny` gets the index's entries as they are.

**The other uses of indexes,** by reading. Every other merge computes an entry from a version that its snapshot sees. That agrees with the index, unless the snapshot is older than the build. A lane refuses such a snapshot after any schema change, and writes no table whose unique index has `indcheckxmin` or is invalid. The size of an entry is checked by the ordinary encoder.

**Test.** `transactions::lane_answers::a_duplicate_is_found_under_a_partial_index_that_was_built_after_its_rows_update`.
