# A sale with a `regclass` and a temporary table waited for an idle `GRANT`

**State:** mended

**Scripts:** `sale-with-a-temporary-table-waits-for-an-idle-grant.py`

**Found by** an independent test of [the locks for schema claims](../locks-for-schema-claims.md), which caused it.

**How it showed.** The sale's `CREATE TEMP TABLE` waited until its timeout.

**Cause.** That statement has the rows encoded early, which locked the whole definition of each object that they name.

**Fix.** It locks a key of its own, which only a drop or a rename takes too.

**Cost.** Up to one more round trip for a drop or a rename. Such a sale still waits for an open drop or rename of the object that it names.

**Test.** `ddl::commits::a_sale_that_is_encoded_early_meets_only_a_change_that_frees_a_name_in_it`.
