# A migration committed after its row lock had gone to another client

**State:** mended

**Scripts:** none.

**How it showed.** Ann holds a row `FOR UPDATE`, takes the next number, and changes the schema. Her member fails during the vote. Bob gets the row and does not see her number, and then her transaction commits.
If Bob sells through a second connection and rolls back, the number is sold twice. `LOCK TABLE` was no better, and a large transaction is a job too.

**Cause.** Only a job with an advisory lock was aborted when its member was evicted. For other locks we counted on claims, and a holder that rolls back makes none.

**Fix.** A write set says so too if it holds a row or has used `LOCK TABLE`. It is then also refused if its member no longer has any of its locks when it is submitted.

**Test.** `a_job_does_not_commit_once_its_row_or_table_has_gone_to_another`, in `transactions::lock_kinds`.

**Cost.** Such a job is aborted after its origin has been silent for 0.7 s, where it had 2 s. With locking on, that is any job that has locked a row which it writes. The log's format and rules are the same.

**Independent attack.** Only by reading. A search found no other test that kills, freezes or cuts off a member around a job with such locks. A member that is evicted only because the machine is busy
already failed these transactions up to their certification, and now does until the job ends.
