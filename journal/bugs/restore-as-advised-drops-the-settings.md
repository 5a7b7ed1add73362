# A restore that followed our advice dropped the member's settings

**State:** mended

**Scripts:** `restore-as-advised-drops-the-settings.py`

**Found by** an independent test of the operator's tools.

**How it showed.** The new group had another time zone, style of dates and mode, and `init` said nothing.

**Cause.** To go without a log's last commits, `init` advised copying `pg` elsewhere. The settings lie beside that.

**Fix.** It advises renaming `log` in a copy, which keeps them. For a bare `pg` it says what is lacking.

**Test.** `operations::import_settings`: `a_restore_keeps_a_members_settings_without_its_log_…` and `a_restore_of_a_stopped_member_…`.

**Cost.** None.
