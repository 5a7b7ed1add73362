# `init --from` could not adopt an ejected directory

**State:** mended

**Scripts:** `init-cannot-adopt-an-ejected-directory.py`

**Found by** an independent attack on the fixes to `eject`.

**How it showed.** `init` failed with `role "interlock_system" already exists`, on any database that came from a plain `interlock init`.

**Cause.** `eject` cannot drop the role that `initdb` made, and renames it only if the name `postgres` is free, as it is in the tests' groups. An import always created that role.

**Fix.** An import takes the role over if `initdb` made it, and removes its password and its settings.

**Test.** `operations::eject::an_ejected_database_that_has_kept_our_role_founds_a_group_again`.

**Cost.** None.
