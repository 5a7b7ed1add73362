# A withdrawn password logged in on a member that was cut off, and wrote once it was back

**State:** mended

**Scripts:** `withdrawn-password-logs-in-and-writes.py`

**How it showed.** The session, which had asked for `interlock.consistency = local`, went on for as long as it liked.

**Cause.** It was let in by the stale roles, and they were never looked at again. A barrier that had failed even counted as passed.

**Fix.** Such a login is in doubt until it has been checked behind a barrier. Its hand-offs wait for that, it rides in no convoy, and it ends if the check fails.
What a backend commits by itself, such as `setval`, gets `25006` until then.

**Test.** `rights::sessions::a_login_on_a_member_that_is_cut_off_is_checked_again`, and the one after it.

**Cost.** A session that logged in rightly also ends, if its password changes before the check. Each lease of a sequence asks the gateway first.

**Independent attack.** The script passes. A session that is pinned to its backend is held back too, which the second test now checks. By reading, a withdrawn session can go on reading for up to half a second after its member is back.
