# Members ended with different policies during a minor update

**State:** mended

**Scripts:** `members-differ-during-a-minor-update.py` (K336)

**Found by** an independent test of what 0.2.0 assumes of other software.

**How it showed.** `DROP OWNED BY` took a role out of a policy on 15.18, and left it in on 15.20. It committed, and that role then read 0, 0 and 50 bookings.

**Cause.** A replay that raised no error counted as equal.

**Fix.** From format 11 on, a statement names its origin's release, and is replayed on no other. A trial on another release aborts the job. A member that meets such a statement only at its commit waits for its update if its release is earlier, and takes another member's database if it is later. It replays the statement only if a majority says that none has applied it, as after a crash of all, and so does a restore.

**Test.** `versions::minor_updates::no_member_replays_a_schema_change_on_another_release_than_its_origins` and `a_schema_change_that_no_database_has_is_done_on_the_later_release`.

**Cost.** No schema change, grant or change of a role commits while members in service differ. One that commits while a member is down for its update costs that member a state transfer, and likewise a replica that was updated first.

**Rejected.** A digest of what each replay did to the catalogs would refuse less. But the origin would need it for every statement, since a member that is down may come back on any release, and 15.20 itself writes catalog rows that 15.18 does not.

**What stays.** A majority can crash before it has flushed a schema change, and come back updated, while a member that has flushed it stays down. The two sides have then run it on different releases.

**Independent attack.** With a schema change each second, an updated member copied the database eight times in 50 s and never came online (`updated-member-copies-the-database-again-and-again.py`).
Its donor now refuses schema changes for it, until it is online. One that commits before the donor has noticed still costs a second copy. The test is `an_updated_member_comes_back_although_schema_changes_keep_coming`.

**A second attack** updated a replica first. Its donor then refused the voters' schema changes for each whole copy (`updated-replica-stops-schema-changes-and-copies-for-ever.py`). A donor now does that only for a voter, and the manual has replicas updated last.
One that is updated first still copies the database again after each schema change, until the voters are updated. The test is `an_updated_replica_fails_no_schema_change`.
