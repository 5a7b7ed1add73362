# A large concurrent refresh was refused

**State:** mended

**Scripts:** none (K89)

**Found by** reading the code.

**How it showed.** With a lower threshold, a `REFRESH MATERIALIZED VIEW CONCURRENTLY` that removed many rows got `0A000`. As shipped that takes over 400,000 pages.

**Cause.** PostgreSQL finds those rows by `ctid`, and the transaction had forgotten that it was given the first of them.

**Fix.** Addresses are not checked while PostgreSQL changes the view. It has found them under the lock that it still holds.

**Cost.** None.

**Test.** `ddl::migrations::a_concurrent_refresh_removes_more_rows_than_a_transaction_keeps_addresses_of`.
