# A standby site gave up all its databases at once

**State:** mended

**Scripts:** `standby-site-gives-up-all-its-databases-at-once.py` (K322).

**Found by** an independent test of replicas and the standby site.

**How it showed.** After a cut that outlasted the log, three replicas began to copy together. The first site was then lost, and none of 20,000 bookings was left.

**Cause.** Among voters a majority always keeps a database. Nothing did that for replicas.

**Fix.** A replica gives up a database only while half of the other replicas keep one as good (`transfer/turn.rs`). It withdraws its own first and asks afterwards, so two never rely on each other. That also holds for one that has failed, or is too slow.

**Test.** `operations::lost_sites::the_last_replica_gives_up_its_database_only_once_another_has_a_new_one` and `a_site_that_is_lost_while_the_replicas_copy_…`. `some_replica_can_always_go_first_…` tries every site of up to five.

**Cost.** The last replica begins only when another has finished, so a site takes twice as long. One that is behind waits while more than half of the other replicas are down, until they are started or removed. Status has a field `holding`. A replica of 0.2.0 is counted on while its PostgreSQL runs, and waits for nobody.

**Rejected.** A turn that the log grants: a replica that is behind cannot read the log, and a holder that dies would need a clock. One at a time: a replica whose link is too slow would hold up all others for ever.

**Not covered.** A sole replica has nobody to rely on, and does not wait. Members know nothing of sites, so with two replicas beside the voters, those may be the half that keeps a database.
