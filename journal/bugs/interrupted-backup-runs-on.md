# An interrupted backup went on writing WAL until the disk was full

**State:** mended

**Scripts:** `interrupted-backup-runs-on-and-fills-the-disk.py`

**How it showed.** After Ctrl-C or SIGTERM, a process of `pg_basebackup` stayed for good. After five, no backup could be taken.

**Cause.** `pg_basebackup` was killed with its parent, but the child that it forks to stream WAL was told nothing.

**Fix.** It runs under a shell that ends the whole process group when `interlock backup` or `pg_basebackup` ends, by whatever signal.

**Test.** `faults::recovery::a_backup_that_is_killed_leaves_no_process_behind`.

**Cost.** None.

**Independent attack.** No sender was left after SIGINT, SIGHUP, SIGQUIT or SIGTERM to the command, SIGTERM to the shell, or SIGKILL to `pg_basebackup` or its child. The command failed each time, and the script passes.
By reading, a SIGKILL to the shell alone would leave the backup running.
