# pgBackRest 2.59 refused `archive list` and `archive commits` to root

**State:** mended

**Scripts:** none

**Found by** a reading of the code against other programs' sources.

**How it showed.** The manual gives both with `sudo`. From 2.59 on, pgBackRest lets root run only `restore`.

**Cause.** It keeps root from leaving files in a repository that its usual user cannot open.

**Fix.** These commands only read, so root passes `--allow-root` if the installed version has it.

**Options.** `PGBACKREST_ALLOW_ROOT` needs no look at the version, but 2.45 then prints a warning. To become the member's user fails on a machine without a member, and with settings that only root may read.

**Test.** `operations::archive::root_reads_an_archive_with_a_pgbackrest_that_refuses_root_unless_it_is_told`. A script acts as 2.59 does by its source. The real one was not run.

**Cost.** None.
