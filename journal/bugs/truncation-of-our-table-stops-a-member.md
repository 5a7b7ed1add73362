# A superuser's `TRUNCATE interlock.applied` stopped its member

**State:** mended

**Scripts:** none; found by attacking [this fix](imported-database-is-less-guarded.md)

**How it showed.** It succeeded, in a new group as in an imported one, and the member failed at its next commit: "has lost its row". Interlock's other tables were emptied on that member alone, without a word.

**Cause.** `TRUNCATE` ships the tables that are replicated, and took all others for temporary.

**Fix.** It is refused with `0A000` for a table that came with PostgreSQL or Interlock, as `DELETE` is. No application sends that.

**Test.** `rights::local_commits::not_even_a_superuser_truncates_a_system_table_on_one_member`.

**Cost.** None.

**Independent attack.** `DELETE`, `UPDATE`, `MERGE`, `COPY` and `DROP` were refused, and so were writes through a view or a parent, and `TRUNCATE` of a parent. `VACUUM FULL` did no harm.
[`ALTER TABLE` stopped the whole group](altering-our-table-stops-the-group.md).
