# A role named `interlock` could not create tables

**State:** mended

**Scripts:** none. The fix is carried over from [the work that was set aside](../set-aside-work.md).

**How it showed.** `CREATE TABLE` gave `42501` for schema `interlock`.

**Cause.** `"$user"` put our schema first on its search path.

**Fix.** Our schema is left out of a path that does not name it.

**Test.** `rights::names::a_role_named_like_our_schema_creates_its_tables_in_public`.

**Cost.** None.

**Independent attack.** Six spellings of the path, `SET ROLE`, a definer that creates a table, and a table named like one of our views. All members agreed. A path with `"$user"` and a quoted name such as `"INTERLOCK"` is taken to name our schema, and gives the old `42501`; that was left.
