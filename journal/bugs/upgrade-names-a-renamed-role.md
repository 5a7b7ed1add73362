# A rename during `upgrade finalize` failed the upgrade's script on every member

**State:** mended

**Scripts:** none

**Found by** a reading of the code.

**How it showed.** The script gives new objects to the role that `initdb` made. In an imported database that role can be renamed, and a rename between the rehearsal and the raise left a logged script that no member could run.

**Cause.** The script held the name from the rehearsal.

**Fix.** It holds a placeholder, and the applier puts in the name that the role has at that position.

**Test.** `operations::rolling_upgrades::the_logged_script_gives_the_first_role_its_objects_without_naming_it`. It reads the log, since no test can hold an upgrade between the two steps.

**Cost.** None.
