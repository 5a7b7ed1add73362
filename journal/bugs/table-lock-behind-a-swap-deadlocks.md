# A table lock that waits behind a swap gets a false deadlock

**State:** mended

**Found by** an independent test of the core.

**How it showed.** `LOCK TABLE` or `TRUNCATE` waited for a migration that gave that name to another table, and then got `40P01`. `b3742c03` has it too. `CREATE INDEX` [hung instead](unseen-waits-hang-migrations.md).

**Cause.** It resolved its targets before the wait. The deputy locks the new table by name, and the statement borrowed only the old one's lock, so it waited for its own deputy.

**Fix.** A lock follows its name. Once every member holds it, and earlier holders' commits are visible, its owner checks that the name still leads to its table. If not, it gives the lock back and asks
for the table that has the name now. A statement then works out its locks again if the schema has changed, since the new table may have other partitions and foreign keys.

**Test.** `ddl::deadlocks::a_lock_follows_its_name_to_another_table`.

**Cost.** A look-up in the catalog cache for each table, and one more try behind a swap.

**A first fix made a new stall.** It dropped the lock on a name whose table had gone, but its caller still queued for that name and fenced it. When a new table took the name, its writers were turned away for 3 s each,
and the lock waited for them. The schema fuzzer hung in 1 of 200 runs, with a fence in its logs. Its generator with twelve migrating clients stalled for over 8 s in 3 of 25 courses, each in that state.
Now a table is fenced only if it is held under that name: `ddl::deadlocks::a_lock_lets_go_of_a_name_whose_table_was_dropped_while_it_waited`.

**Rejected.** Borrowing the new table's lock without asking again. The deputy finds that table only at its next look, and a lock that it takes after the borrowing is not borrowed.
