# For a second, logins kept a revoked right to a setting

**State:** mended

**Scripts:** `login-keeps-a-revoked-right-to-a-setting.py`

**Found by** an independent test of clients and sessions (K283).

**How it showed.** After `REVOKE SET ON PARAMETER`, a login like an earlier one still got `-c log_statement=none`.

**Cause.** What a startup packet came to is remembered for a second, under a key that had only some of its inputs.

**Fix.** The key has the position of the last job, and so of every change to the catalogs. The special case for logins that name a role is gone.

**Test.** `rights::revokes::a_login_gets_no_setting_by_a_revoked_right`.

**Cost.** The first like login after any schema change or large transaction needs a backend.
