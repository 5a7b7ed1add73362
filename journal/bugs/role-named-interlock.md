# A role named `interlock` could not create tables

**State:** mended

**Scripts:** none. The fix is carried over from [the work that was set aside](../set-aside-work.md).

**How it showed.** `CREATE TABLE` gave `42501` for schema `interlock`.

**Cause.** `"$user"` put our schema first on its search path.

**Fix.** Our schema is left out of a path that does not name it.

**Test.** `rights::names::a_role_named_like_our_schema_creates_its_tables_in_public`.

**Cost.** None.
