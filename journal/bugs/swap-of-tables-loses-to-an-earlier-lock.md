# A table that took another's name lost to an earlier lock of that one

**State:** mended

**Found by** an independent test of the core.

**How it showed.** A migration filled a table, another client locked or indexed a second one, and the migration gave the first the second's name. Its `COMMIT` got `40001`. `b3742c03` has it too.

**Cause.** A table's weak locks were claimed under its last name, but from its first use.

**Fix.** They count from its last rename, or its schema's.

**Test.** `ddl::dated_claims::a_table_that_takes_anothers_name_loses_to_no_earlier_lock_of_that_one`.

**Cost.** None.
