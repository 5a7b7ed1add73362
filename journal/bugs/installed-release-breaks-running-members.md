# Installing PostgreSQL 15.20 under running members failed every sale with a trigger

**State:** mended

**Scripts:** `installing-a-minor-release-fails-every-sale-with-a-trigger.py` (K337)

**Found by** an independent test of what 0.2.0 assumes of other software.

**How it showed.** Each backend that had not yet loaded PL/pgSQL failed with "undefined symbol". All members stayed `online`, without a warning.

**Cause.** PostgreSQL loads its libraries from the package's directory when it first needs them, and the new ones did not fit the running server.

**Fix.** A member watches the server's program. If a later release is installed, it warns in its status, drains and restarts, in the order of the members' ids. It goes when all others are online, or after 15 s if the group can spare it all the same.

**Test.** `versions::minor_updates::members_restart_in_turn_when_a_later_release_is_installed_under_them`.

**Cost.** Such sales still fail on a member until its turn has come. A group of one or two stops for each restart. A member that the group cannot spare only warns.
