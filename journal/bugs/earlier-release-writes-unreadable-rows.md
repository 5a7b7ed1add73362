# A member that had joined on PostgreSQL 15.18 could not read its rows on 15.20

**State:** mended

**Scripts:** `member-of-an-older-minor-release-cannot-read-its-rows.py` (K335)

**Found by** an independent test of what 0.2.0 assumes of other software.

**How it showed.** A machine with 15.18 copied the database of a group on 15.20. After its update, each read of a composite value that it had stored meanwhile got `22P07`.

**Cause.** From 15.20 on a type has a version, which its values must bear. The earlier release got the catalog with the copy, and wrote values without. A transfer compared only major versions.

**Fix.** Before each start a member notes PostgreSQL's release in a file in the database, which travels with transfers and backups. No earlier release is started there, by a member or by a command. A database without that file, such as 0.2.0's or an imported one, is refused by a member if it has versioned types and the server's program does not know their option.

**Test.** `versions::minor_updates::a_copy_of_a_later_releases_database_is_not_run_until_the_machine_is_updated`. Its releases are the installed one with other numbers, so it does not cover the second check.

**Cost.** A machine with an earlier release first copies the database, and then waits to be updated. Going back to an earlier minor release takes removing the file. Rows that were already written without a version are not mended.

**Independent attack.** The first version made a temporary type at each start, to see whether it got a version. That fired the database's event triggers, and one that logs DDL kept every restarted member down
(`event-trigger-keeps-every-restarted-member-down.py`). Its test is `the_checks_of_a_start_fire_no_event_trigger`.

The second version searched `bin_dir/postgres` for the option's name. Where that is a script that wraps the server, it refused a sound database. `a_commit_that_keeps_meeting_a_full_disk_is_not_taken_for_one_that_crashes_postgres`, which uses such a script, failed for it. The server now searches its own running program.

That check then was the first to connect, and took a damaged catalog for a passing trouble, so the member never fetched the database. `a_member_with_a_bad_page_in_its_catalog_fetches_the_database` showed it. All checks of a start now have their errors judged by one function.
