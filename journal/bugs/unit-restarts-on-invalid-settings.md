# With invalid settings the systemd unit restarted for ever

**State:** mended

**Scripts:** none

**Found by** an independent trial as an operator.

**How it showed.** It started the member every second.

**Cause.** Every failure had the status 1, and the unit has no limit on starts, since most failures pass.

**Fix.** `run` exits with 2 if the file is invalid, or if PostgreSQL refuses a setting's name or value at its first start. The unit has `RestartPreventExitStatus=2`. An address that is not there yet, or a file that is missing, still gets another start.

**Test.** `operations::day_two::systemd_gives_up_on_invalid_settings_and_not_on_a_port_that_is_taken`. It reads the unit, and runs no systemd.

**Cost.** None.
