# A table lock that waits behind a swap gets a false deadlock

**State:** open

**Found by** an independent test of the core.

**How it shows.** `LOCK TABLE` or `TRUNCATE` waits for a migration that gives that name to another table, and then gets `40P01`. `b3742c03` has it too.

**Cause,** by reading. It resolves its targets before the wait. The deputy locks the new table by name, and the statement borrows only the old one's lock, so it waits for its own deputy.

**Not tried.** Resolve the targets again after a wait.

**Test.** `open::migrations::a_table_lock_follows_its_name_to_another_table`.
