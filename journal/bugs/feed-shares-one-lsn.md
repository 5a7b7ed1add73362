# A consumer that restarted within a large commit skipped the rest

**State:** mended

**Scripts:** `feed-consumer-skips-the-end-of-a-large-commit.sh`

**Found by:** an operator's trial of the feed. Debezium 3.1.1 lost 172,672 of 400,000 rows.

**Cause.** A position has 65,536 addresses, and a commit's further changes shared the last. That consumer resumes at the next different one.

**Fix.** A job says how many more positions its changes need, and the log leaves those unused before its commit.

**Test.** `feed::histories::each_change_of_a_large_commit_has_an_address_of_its_own`.

**Cost.** A change of format 10, before its release. One position for every 65,534 rows, and only while there is a slot.

**Tried and failed,** on paper. Counting back into the addresses of earlier commits repeats those, and Debezium searches for its last address by equality. A running offset between positions and LSNs
would be one more piece of replicated state. The job's size in bytes is no measure, since a member that sheds a job overwrites it.
