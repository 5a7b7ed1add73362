# A lane hides who blocks a migration

**State:** mended

**Found by** an independent test of the new features.

**How it showed.** An `ALTER TABLE` waited for an idle transaction in a lane. `pg_blocking_pids` gave 0, and `pg_stat_activity` had no query and no `xact_start` for the holder.

**Cause.** The lane holds each table once for all its transactions, and no backend speaks for their clients.

**Fix.** The lane tells the gateway which tables each statement has locked. The gateway lists those with the client, and its last statement. Where a waiter for a table is blocked by no single client, the views name that member's clients who hold the table in a lane, in a mode that conflicts.

**Considered.** The deputy could report the clients as the table's users. But it learns of them only every 100 ms, and the search for deadlocks would act on that stale news.

**What remains.** `pg_locks` has the pid 0 for a lane's locks. Of a request for several tables, only the holders of the first are named. One that began after the wait is named too.

**Test.** `transactions::lane_answers::a_transaction_in_a_lane_is_named_as_the_blocker_of_a_migration_from_any_member`.
