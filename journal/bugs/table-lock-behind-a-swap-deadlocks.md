# A table lock that waits behind a swap gets a false deadlock

**State:** mended

**Found by** an independent test of the core.

**How it showed.** `LOCK TABLE` or `TRUNCATE` waited for a migration that gave that name to another table, and then got `40P01`. `b3742c03` has it too. `CREATE INDEX` [hung instead](unseen-waits-hang-migrations.md).

**Cause.** It resolved its targets before the wait. The deputy locks the new table by name, and the statement borrowed only the old one's lock, so it waited for its own deputy.

**Fix.** A lock follows its name. Once every member holds it, and earlier holders' commits are visible, its owner checks that the name still leads to its table. If not, it gives the lock back and asks
for the table that has the name now. A statement then works out its locks again if the schema has changed, since the new table may have other partitions and foreign keys.

**Test.** `ddl::deadlocks::a_lock_follows_its_name_to_another_table`.

**Cost.** A look-up in the catalog cache for each table, and one more try behind a swap.

**Rejected.** Borrowing the new table's lock without asking again. The deputy finds that table only at its next look, and a lock that it takes after the borrowing is not borrowed.
