# Three needless troubles of index maintenance

**State:** mended

**Scripts:** none (K71, K73).

**Found by** independent tests of index builds and of migrations.

**How it showed.** After a canceled `DROP INDEX CONCURRENTLY`, a `VACUUM FULL` made the index valid on its member alone. A change of a column's type gave a concurrent builder `55000`, though the index was valid. `REINDEX SCHEMA` with an option other than `VERBOSE` lost to any writer.

**Cause.** PostgreSQL marks valid what it has rebuilt. The builder knew its index by an OID that the change had replaced. Unknown options left the statement to PostgreSQL, without the group's locks.

**Fix.** `VACUUM FULL` puts the flag back before it commits. A builder succeeds if an index with its name and definition is valid. `CONCURRENTLY false` and `TABLESPACE pg_default`, the only other options that work, are known.

**Cost.** None.

**Test.** In `ddl::online`: `a_rewrite_on_one_member_does_not_make_an_index_valid_whose_drop_was_canceled`, `a_build_succeeds_if_a_rewrite_of_its_table_has_finished_its_index` and `nor_does_a_reindex_of_many_tables_with_options`.
