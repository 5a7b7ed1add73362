# A member whose `log_dir` was emptied while it ran stayed stopped

**State:** mended

**Scripts:** none.

**Cause.** The member's directory on that volume was made only when the process started. Afterwards the link `log` led nowhere, and each attempt to open the log failed.

**Fix.** It is made before each opening. The log is then empty and incomplete, as after a restart, and the member counts for nothing until it has caught up.

**Test.** `faults::restarts::a_member_whose_log_volume_is_emptied_while_it_runs_comes_back_by_itself`.

**Cost.** None.

**Independent attack.** Read only, and its test run again. A log that lies elsewhere is still never left behind, and a `log_dir` that is missing is not made.
