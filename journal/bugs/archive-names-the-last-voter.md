# `archive commits` named the wrong member for a job

**State:** mended

**Scripts:** `archive-blames-the-leader-for-a-mistake.sh`

**Found by** an independent trial as an operator.

**How it showed.** A large `DELETE` was listed under the leader, so its author was looked for in the wrong log.

**Cause.** A commit was recorded with the member that had proposed it. A job's commit is proposed with the last vote.

**Fix.** The state machine passes on the job's origin with its commit.

**Test.** `operations::archive::a_large_commit_and_a_schema_change_are_listed_under_their_clients_member`.

**Cost.** None. No format changes, and older records stay as they are.
