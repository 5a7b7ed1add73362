# A member that was cut off let a session take a revoked role

**State:** mended

**Scripts:** `cut-off-member-grants-a-revoked-role.py`

**Found by** an independent test of clients and sessions (K280).

**How it showed.** `SET LOCAL ROLE` succeeded after its `REVOKE` was acknowledged, and the write committed once the member was back. A demoted superuser made itself one again.

**Cause.** The gateway lets every `SET` pass on a member that is out of service, and PostgreSQL checks the right only then.
The same held for a superuser's settings, for `set_config`, for a later statement of a query string, and for `auto` and `local` sessions on a member that was behind.

**Fix.** `session/privileged.rs`. A `SET` that takes a right passes a barrier of its own, in the backend, which alone knows which do. A `local` one and `set_config` do not wait.
Their transaction [claims its rights](transaction-commits-by-a-revoked-right.md), and a setting that outlasts it travels as unchecked. It is checked behind a barrier before the session writes, or reads other than `local`.

**Test.** `rights::revokes::no_session_keeps_what_it_has_set_by_a_revoked_right_on_a_member_that_is_cut_off`, and the rows for settings in that module's table of rights.

**Cost.** One more round trip to a majority for `SET ROLE`, `SET SESSION AUTHORIZATION` and a superuser's `SET`, which fail on a member that is out of service unless the session is `local`. To give a right up needs none.
A session with an unchecked setting gets `42501` if that right was revoked before the check, even if that was after the `SET`.

**Option that lost.** To check every such setting again at each later barrier needs no round trip. But PostgreSQL lets a session keep what it has rightly set.

**Independent attack.** An unchecked role could grant itself back, call `setval`, drop slots and leave a superuser's setting behind. The check now comes before any schema change, any such setting, and any compiled function that may act at once.
The first mend also failed a pool's reset on a member that was cut off, and took a role that had passed its barrier for unchecked after any `set_config`, which failed commits in the default mode. Both are mended, and in the tests.

**A second attack** found two needless errors that this fix had brought.

- A superuser's setting that a `SECURITY DEFINER` function made gave each later query of the session `42501`, since the check asked whether the login could become the role that had made it (`definers-setting-locks-its-session-out.py`).
  Such a setting now travels as lent, and only its lender's right is checked. The right to call the function is not checked again: an `auto` or `local` call goes by its member's rights, as a read does.
  The lender is noted at each call of `set_config`. To note it as the expression starts missed a helper that the caller had already used (`shared-helper-locks-a-definers-session-out.py`).
  The test is `a_session_keeps_a_setting_that_a_definers_function_has_lent_it`.
- In the default mode, a sale that took its role by `set_config` in a function failed its `COMMIT` at any dropped role (`unrelated-role-change-fails-a-default-commit.py`). The next statement's barrier now vouches for the role, which costs no round trip.
  A role that is used before any barrier still claims its rights. The test is `a_role_that_a_function_has_taken_fails_no_commit_once_a_barrier_has_vouched_for_it`.
