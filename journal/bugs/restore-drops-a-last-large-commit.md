# A restore without a target dropped the last commit, if that was large or a schema change

**State:** mended

**Scripts:** `restore-leaves-out-the-last-archived-commit-if-it-is-large.py` (K288)

**Found by** an independent test of the operator's tools.

**How it showed.** A load of 5,000 rows was confirmed and archived, and the group was lost. The restore had none of them, and said nothing.

**Cause.** A restore to the end stopped before the last batch's record, and applied the batch from there. The record of a commit that goes alone has only a summary.

**Fix.** If the last record is such a one, the restore recovers through the last commit in the WAL, and checks the position. If the batch had not committed there, it tries another stanza, and last stops before the record and names the commit as left out. A restore without a target also refuses if a stanza that cannot be restored has taken WAL later than the one that it would use. That used to be a warning.

**Test.** `operations::archive_ends`: `a_large_commit_or_a_schema_change_is_restored_though_it_is_the_last` and `a_restore_is_refused_if_a_stanza_that_cannot_be_read_has_later_commits`.

**Cost.** If the WAL ends between such a record and its commit, the backup may be restored twice.

**Rejected.** Always replaying to the end. The WAL can end between a record and its commit, where the record saves the small commits, and where a `setval` may be there without its commit. The record has no transaction id, so the WAL alone does not say whether its batch committed.
