# Replicas copied the database after missing 21 entries

**State:** mended

**Scripts:** `replica-loses-its-database-after-a-short-absence.py` (K327).

**Found by** an independent test of replicas and the standby site.

**How it showed.** A voter had a transfer and then led, while the replicas were cut off. All three copied a whole database, though both other voters had what they lacked.

**Cause.** [The mend for voters](leaders-short-log-costs-a-database.md) left replicas out on purpose.

**Fix.** The lead moves for a replica too.

**Test.** `operations::lost_sites::a_replica_keeps_its_database_if_a_followers_log_reaches_back_…`.

**Cost.** A replica can cause a change of leader, and no second one until it has caught up.
