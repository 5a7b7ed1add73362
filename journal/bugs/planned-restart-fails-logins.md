# A planned restart failed logins behind HAProxy

**State:** mended

**Scripts:** `planned-restart-turns-away-logins-behind-haproxy` (K355).

**Found by** an independent test of 0.2.0 as a user.

**How it showed.** After SIGTERM for one member, 24 of 24 clients that connected again got `57P03` through the shipped configuration.

**Cause.** The member refused logins as soon as `/ready` failed. HAProxy needs two checks to notice, and meanwhile prefers the member that has just emptied.

**Fix.** A member notes which addresses check its readiness (`http/balancers.rs`). Before any planned drain it fails those checks, and serves on until each such address has been refused three times, for at most 5 s.
That covers SIGTERM, a removal, a minor update and stepping aside for a state transfer. SIGINT waits for nobody. Closing the port instead would have shut out cancel requests for the length of the drain.

**Test.** `operations::haproxy::a_planned_stop_turns_away_no_login_that_comes_through_haproxy`.

**Cost.** Behind the shipped configuration a drain begins three checks later. A balancer that checks only every 2 s or less often is not waited for, and several behind one address count as one.

**Independent attack.** One HAProxy with a second pool on `/ready/read` had its refusals counted together, which cut the notice short (`two-checks-from-one-balancer-cut-the-notice-short.py`). Each path now counts by itself.
Two balancers that check one path from one address still pass for one. The test is `the_refusals_of_another_pool_do_not_count`.
