# `init --from` took an incomplete copy of a plain server's directory

**State:** mended

**Scripts:** none. It is a half of K209.

**Found by** the fix of [the same for backups](restore-takes-an-incomplete-copy.md), which left it as a limit.

**How it showed.** A copy with a table's file cut short founded a group without a word.

**Cause.** PostgreSQL leaves no manifest in its own directory, so nothing was checked.

**Fix.** `setup/copy/relations.rs` doubts a copy in which a relation's file is missing, or shorter than `relpages` says, or than the table's smallest B-tree does.

**Test.** `operations::incomplete_copies::a_copy_of_a_plain_server_that_lacks_part_of_a_table_is_doubted`.

**Cost.** An import reads one index of each table. Wrong statistics [can cause a doubt](import-doubts-a-sound-server.md).

**Limit.** The directory has no other evidence. A table without an index may still lack pages that were added since its last vacuum or analysis, and a plain server's `postgresql.conf` may be cut short. A `pg_basebackup` is checked in full.
