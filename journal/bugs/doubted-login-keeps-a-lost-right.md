# A login in doubt outlived its address rule

**State:** mended

**Scripts:** `doubted-login-outlives-its-address-rule.py`

**Found by** an independent test of clients and sessions (K282).

**How it showed.** A `local` login on a member that was cut off passed a `+group` rule by a revoked membership. It stayed, and wrote once the member was back. So did one with a revoked `-c role`, or a superuser's setting.

**Cause.** The second check repeated only the password, `LOGIN` and `CONNECT`.

**Fix.** One function, `login::entitlement::entitle`, makes every check and opens the session. A doubt is cleared only if that gives the same session again.

**Test.** `rights::revokes::a_login_in_doubt_ends_if_it_has_lost_any_right_that_a_login_needs`.

**Cost.** The check may need a backend. A session in doubt also ends if its role's or database's settings have changed before the check.
