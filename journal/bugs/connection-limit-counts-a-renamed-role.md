# A connection limit counts the wrong role after a rename

**State:** mended

**Scripts:** `connection-limit-counts-the-wrong-role-after-a-rename.py` (K168)

**Found by** an independent review of the design.

**How it showed.** A role was renamed, and a new one took its name. The new one got `53300` without a client, and the old one passed its limit.

**Cause.** A member counted its clients under the name that their role had at its last login there.

**Fix.** It counts by OID, and looks up the name that it is asked about, behind a barrier.

**Test.** `clients::caches::a_connection_limit_follows_its_role_through_a_rename`, which failed on `b3742c03`.

**Cost.** The login of a role with a limit costs each other member a barrier and a query. It waits for them for up to two seconds, where it was half of one.
