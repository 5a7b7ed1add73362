# A renewal drops the load balancer's name from the certificates

**State:** mended

**Scripts:** `renewal-drops-the-balancers-name` (K354).

**Found by** an independent test of 0.2.0 as a user.

**How it showed.** `certificate issue` without the earlier `--alias`, and then `certificate renew`, succeed with no warning. The next login with `sslmode=verify-full` through that name fails.

**Cause.** `crates/interlock/src/certificate.rs` takes the names from the command line alone, and `renew` does not compare them with those that it replaces.

**Fix.** Without `--alias`, `certificate issue` and `member add` take the aliases of the signing member's certificate. Another member may have more, so `renew` refuses a certificate that lacks one of the old one's, before it changes anything. `--drop-aliases` overrides that.

**Test.** `operations::day_two::a_renewed_certificate_loses_an_alias_only_on_request`.

**Cost.** A renewal that replaces an alias on purpose needs the option.
