# A crash left the files of an unfinished transaction's tables for good

**State:** mended

**Scripts:** none

**Found by** the authors of two earlier mends (K56).

**How it showed.** The files of a table that had not committed, and the indexes of one that was being dropped, went on taking room.

**Cause.** PostgreSQL keeps them, and the member deleted only those with a mark.

**Fix.** After each start it deletes the relation files from before that start whose numbers the catalog does not know (`postgres/orphans.rs`).

**Test.** `faults::crash_starts::the_files_of_a_table_whose_transaction_a_crash_has_ended_are_deleted`.

**Cost.** A listing and a scan of `pg_class` at each start. The files of a table that a damaged catalog has lost go too. PostgreSQL must start first, so a disk that an index build had left with under 64 MB still needs an operator.
