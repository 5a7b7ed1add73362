# The feed never sent a generated column

**State:** mended

**Scripts:** none. A review read it in the code.

**Cause.** PostgreSQL 18 publishes stored generated columns by `publish_generated_columns`, or by a list of columns. Our `pgoutput` left out all, as PostgreSQL 15 does.

**Fix.** A listed column is sent, and that option is recorded as a list.

**Test.** `feed::random`, on PostgreSQL 18.

**Cost.** None.
