# A renewal drops the load balancer's name from the certificates

**State:** open

**Scripts:** `renewal-drops-the-balancers-name` (K354).

**Found by** an independent test of 0.2.0 as a user.

**How it showed.** `certificate issue` without the earlier `--alias`, and then `certificate renew`, succeed with no warning. The next login with `sslmode=verify-full` through that name fails.

**Cause.** `crates/interlock/src/certificate.rs` takes the names from the command line alone, and `renew` does not compare them with those that it replaces.

**Fix.** None has been tried yet. Left to try: keep the old certificate's names, or refuse to drop one unless told to.

**Test.** `open::tools::a_renewed_certificate_keeps_the_load_balancers_name`.
