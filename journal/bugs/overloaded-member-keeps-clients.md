# An overloaded or full member kept clients from idle ones

**State:** mended

**Scripts:** `overloaded-member-keeps-clients-from-idle-ones.py`

**How it showed.** Logins failed with `53000` at the first host, while the other two were idle.

**Cause.** libpq tries its next host only after `57P03`, and only if that comes before `AuthenticationOk`. So neither a full member's `53300` moved it on, nor a `57P03` from a member that stopped serving during the login.

**Fix.** While another member is online, a login that fails for a reason of this member's own gets `57P03` with the same message: overload, `clients.connections_max`, or a backend that fails.
No `57P03` follows an `AuthenticationOk`. A role's `CONNECTION LIMIT` is still `53300`.

**Test.** In `clients::balance`: `an_overloaded_member_leaves_logins_to_the_others` and `a_full_member_leaves_logins_to_the_others`.

**Cost.** The code of those refusals has changed. `logins_redirected_total` now counts them.

**Independent attack.** With all hosts in the URL, logins filled every place on all three members before one was refused, also with `target_session_attrs=read-write` and with `local` reads.
