# A crash during the slow deletion of a large table left its files for good

**State:** mended

**Scripts:** none.

**Found by** the author of the slow deletion, who listed it in the known defects.

**How it showed.** By reading. With the files as such a crash leaves them, they went on taking room for good.

**Cause.** Recovery deletes them only if it replays the drop's commit, and it does not if a checkpoint has passed that. PostgreSQL has this gap too. We shrink large files bit by bit, which makes it much longer.

**Fix.** Such a file already has [a mark](crash-during-a-rewrite-discards-the-database.md). After recovery the member deletes the files of each marked number that the catalog does not know.
That also removes the heap that a crash leaves of an unfinished `CLUSTER` or `VACUUM FULL`. If it fails, the member warns and goes on.

**Test.** `faults::damaged_databases::the_files_of_a_drop_that_a_crash_has_interrupted_are_deleted`, which failed before. It puts the files back after a real drop, and also marks two tables that are in use.

**Cost.** One query at a start that finds marks. A file without a mark can still be left, as in PostgreSQL. An independent tester showed that of a table's indexes, which are marked only when their turn comes. Marks are in no base backup, so a transfer that is made during such a drop may bring the recipient part of the file.

**Independent attack.**
In 16 real crashes, 12 of them inside a slow drop, a truncation or a rewrite (also of `pg_class`, `pg_proc` and `pg_authid`), no file that was in use was deleted, and the marked files of the member's database went. But a file is marked only when its turn comes, so the indexes that waited behind a shrinking table stayed for good (two of 68 MB, beside a table of 62 MB), as did small files and a rewrite's new TOAST file. The test has only one relation, and so cannot see that.
