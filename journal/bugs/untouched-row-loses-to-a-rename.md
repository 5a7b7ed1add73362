# A write of an untouched row lost to a rename of its table

**State:** mended

**Scripts:** none (K67, K96).

**Found by** a review of the tests that had been changed.

**How it showed.** An update or a delete got `40001` if its table had got another name, key or owner since its transaction began, or had no primary key and was altered. Reading that code showed that `ALTER SCHEMA ... OWNER TO` failed the `COMMIT` of every writer in that schema.

**Cause.** [An update that changes nothing](schema-change-hides-a-deleted-key.md) left no trace but a claim under the former key, so every such writer was failed in case there had been one. Any change of a schema passed for a rename that the writer might have missed.

**Fix.** Such an update sends a stream without rows, and the appliers note its position. A writer loses only if there has been one since its start. A schema's change counts only [if the member may have lost its locks](commit-loses-to-a-lock-it-waited-for.md), or for a rename under one snapshot.
[Some needless errors are left](rekeyed-table-fails-an-innocent-write.md).

**Cost.** The appliers open a table for an update that changes nothing. 0.5 MB of shared memory.

**Test.** `ddl::migrations::a_change_that_may_give_rows_other_keys_fails_no_write_of_an_untouched_row` and `ddl::commits::a_writer_commits_although_its_tables_schema_has_got_another_owner`. `a_rename_does_not_hide_the_first_writer` has its line back.
