# A session lost a setting when its right to make it was revoked

**State:** mended

**Scripts:** none.

**Found by** [an independent search](../search-at-c3616d4c.md).

**How it showed.** A client made a superuser's setting under `GRANT SET ON PARAMETER`, by `SET` or in its connection's options. After the `REVOKE`, its next transaction on another backend ran without it. PostgreSQL keeps the value.

**Cause.** A setting travels with the authority by which it was made, and each adoption had PostgreSQL check that again.

**Fix.** A value that is read from a superuser's setting has passed that check, and now travels with a superuser's context (`session/settings.rs`). Changing or resetting it still needs the right.

**Test.** `clients::sessions::a_setting_outlasts_the_right_by_which_it_was_made`.

**Cost.** None.

**Rejected.** To restore all settings without a check. Anybody can give a value to a library's setting before the library is loaded, and PostgreSQL checks it only at the load.
That would have let any role make such a setting. `a_setting_that_no_right_was_checked_for_gains_none_on_another_backend` guards it.
