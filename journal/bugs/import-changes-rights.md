# `init --from` handed out rights, or locked every role out

**State:** mended

**Scripts:** `import-hands-out-rights-that-nobody-granted.py`, `imported-default-privileges-lock-out-or-stop-the-group.py`

**How it showed.** The old superuser's default privileges reached Interlock's own tables and functions. Functions that had been revoked were public again.

**Cause.** The extension's script ran under those defaults, and dropped the rights of the functions that it replaces.

**Fix.** The defaults are set aside while the script runs, and the new functions get the rights of the old.

**Test.** `operations::import::every_role_has_the_rights_that_it_had`.

**Cost.** None. A group that was founded before keeps what it was given: look at `\dp interlock.*`.

**Independent attack.** The scripts pass. Catalogs that were closed to `PUBLIC` stayed so, but [failed schema changes](closed-catalogs-fail-schema-changes.md).
