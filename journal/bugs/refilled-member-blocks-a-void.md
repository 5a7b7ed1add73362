# Sales stopped until an operator came, because a member without a database was waited for

**State:** mended

**Scripts:** `member-that-is-being-refilled-keeps-a-commit-from-being-voided.py`

**How it showed.** A commit that no member could apply came while one member fetched the database. It was never voided by itself, although all members ran.

**Cause.** The rule waited for a report from that member's earlier life, and then took its next `Start` for a restart since the commit.

**Fix.** A member that needs a database tells the others, with the commit index that it knows. They log `Absent`, which acts as `Leave` does unless anybody has started
since. If the commit comes before that, the earlier life may have acknowledged it, and it rightly takes an operator.

**Test.** `faults::recovery::a_member_that_is_fetching_the_database_does_not_keep_a_commit_from_being_voided`. The model in `voiding/model.rs` has absences
that arrive at any time, and finds a lost commit if a late one is heeded.

**Cost.** A new command in the log, which earlier versions cannot read. So the protocol between members has a new version.

**Independent attack.** By reading only. A note could mislead after a forced recovery only if it outlived its connection and its sender's whole transfer. Nothing was found.
