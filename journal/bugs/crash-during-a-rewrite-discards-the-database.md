# After a crash during `CLUSTER` or `VACUUM FULL`, a sound database passes for a torn copy

**State:** open

**How it shows.** The member says that its "WAL cannot be read past" some point, and fetches the database. If no member has another, as in a group of one or if all
crashed in the rewrite, sales wait for an operator. Nothing is lost. It was seen with `CLUSTER`; `VACUUM FULL` shares that code.

**Cause.** As [with an index](crash-during-an-index-build-discards-the-database.md), PostgreSQL writes the new file without flushing its WAL first, and [the check for lost WAL](damaged-wal.md) finds pages past the end.

**Tried.** Such a page looks like any other of a table. To undo that part of the check would bring back doubled bookings, which is worse.
A fix must learn which files belong to transactions that have not committed, from the WAL or from a note that the extension writes first.

**Test.** `open::disks::a_power_cut_while_a_table_is_clustered_makes_a_sound_database_pass_for_a_torn_one`.

**What to avoid.** Do not kill members during `CLUSTER` or `VACUUM FULL`. If all of them wait after such a crash, and no disk is in doubt, run `interlock accept-copy` on one of them.
