# `REINDEX DATABASE` and `REINDEX SCHEMA` got `40001` if another member wrote a table

**State:** mended

**Scripts:** none.

**How it showed.** Beside one writer on another member, six of six failed. `REINDEX TABLE` worked.

**Cause.** They name no table, so none was fenced, and the first commit from elsewhere took the lock away.

**Fix.** Each table is rebuilt behind a fence of its own, in a transaction of its own (`schema/online/reindex.rs`). PostgreSQL does the catalogs first.

**Test.** `ddl::online::a_reindex_of_many_tables_does_not_lose_to_another_members_writer`.

**Cost.** A table's writers on other members are held while it is rebuilt, as for `REINDEX TABLE`.

**What remains.** A catalog cannot be fenced, nor can a table that the role may not lock. A commit that needs one of those still wins. Options other than `VERBOSE` were [mended later](maintenance-meets-an-unfinished-index.md).

**Independent attack.** `REINDEX DATABASE`, `SCHEMA` and `SYSTEM` all succeeded beside another member's writer, verbose and prepared too, and lost none of its updates. In a function, in a query string or with a wrong name they were refused.
