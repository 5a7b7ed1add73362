# A sale on any member could fail a `VACUUM FULL` of the database

**State:** mended

**Found by** one failure of `ddl::bystanders::maintenance_beside_steady_sales_fails_no_commit`.

**How it showed.** `VACUUM FULL` got `40001`: "A change to an object committed first".

**Cause.** That statement also rewrites the catalogs and `interlock.applied`. No table lock of the group keeps an applier from needing those, and an applier rolled back whoever was in its way.

**Fix.** A statement that rebuilds a catalog says so by a lock. An applier waits for its locks on catalogs, as any backend of PostgreSQL would. It still rolls back one that has itself waited a second for a lock,
and one that has a user's table.

**Options.** An earlier mend had the test send the statement again, which only asked less of it.

**Test.** `transactions::cancels::a_sale_does_not_cancel_a_vacuum_that_is_rewriting_a_system_table` stops the rewrite with the lock in hand. The test that found it is unchanged.

**Cost.** A member applies nothing while a catalog that its appliers need is rewritten, and steps aside if that takes long.
