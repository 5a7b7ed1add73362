# A member that had lost its lane never got one again

**State:** mended

**Scripts:** `one-migration-leaves-kiosks-without-a-lane-for-good.py` (K263), `kiosks-never-get-their-lane-back.py` (K266)

**Found by** an independent test of 0.2.0 at its limits, and a review of its design.

**How it showed.** After one `ADD COLUMN`, 3,000 kiosks that think inside a sale sold 129 a second in place of 1,180, for as long as they kept coming. A new slot, a `LOCK TABLE` of 300 ms or the end of the lane's process cut 200 to 43.

**Cause.** A kiosk outside a lane keeps a backend while it thinks, so its role was short of backends. An unused lane was closed in a shortage, and none was started during one. Those decisions lay in the shell, where no simulation saw them.

**Fix.** They are now in `pool/lanes.rs` and `pool/routing.rs`. A lane starts ahead of its role's new transactions, with the next backend that is freed. Once a lane serves a first statement again, those who queue for a backend with the same one get a pass instead, since backends would take ten seconds or more to work them off. Those who cannot go back [have a deadline](holder-queues-behind-its-waiters.md).

**Test.** `transactions::lane_returns::those_who_queue_for_a_backend_follow_the_first_that_a_lane_serves_again` fails on 0.2.0, and `a_lane_starts_with_the_first_backend_that_its_role_frees` shows the start. `pool::kiosk_simulation` tries fourteen disturbances on three sizes of crowd and pool.

**Cost.** Lanes can keep up to a quarter of the pool from a role that is short of backends. A statement that falls back again can lose its place in the queue three times.

**Tried and failed.** At first, those whose first statement had failed or met a rival stayed in the queue. In the simulation, 500 kiosks on 18 backends then sold only 377 of 986 from 10 to 17 s after such a spell.

**Independent attack.** The first version let a lane take one of the spare backends. Four programs with settings of their own then took all that are kept for holders, and a holder lost its sale after 6 s
(`new-lanes-take-the-spare-backends-and-a-holder-loses-its-sale.py`). `pool::tests::a_lane_leaves_the_spare_backends_to_holders` keeps that out.
