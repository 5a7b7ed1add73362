# A session loses its role, or is closed, on another backend

**State:** mended

**Scripts:** `session-gets-its-login-roles-rights-on-another-backend.py` (K164), `tenants-search-setting-closes-its-session.py` (K167)

**Found by** an independent test of clients and connectors.

**How it showed.** After `SET SESSION AUTHORIZATION` and `RESET ROLE`, a guest silently became its login role, and saw another's booking. A tenant's text search configuration ended its session with `42501`.

**Cause.** Assigning the authorization clears the role, and the default role was not put back. Other settings were assigned by name, so some came before the role whose rights they need.

**Fix.** The authorization goes first, then the role, then the rest, for defaults too. The text search configuration is not checked again, since the session may have given up the role by which it set that.

**Test.** `clients::caches::a_session_keeps_its_default_role_after_it_has_set_its_authorization` and `a_session_keeps_a_setting_that_took_another_roles_right`. Both failed on `b3742c03`.

**Cost.** None.
