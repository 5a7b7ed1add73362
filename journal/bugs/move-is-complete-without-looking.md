# A move was called complete although data and settings stayed behind

**State:** mended

**Scripts:** `move-in-leaves-data-behind-without-a-word.sh`, `move-in-changes-time-zone-and-sort-order.sh`, `move-in-runs-scheduled-jobs-on-both-sides.sh`

**Found by** an independent trial of `move-in`.

**How it showed.** Updates that the publication left out, large objects and unlogged rows were missing. Times shifted by an hour, and names sorted otherwise. A fee was charged twice, by a job that ran on both sides.

**Cause.** The command moved whatever was published, `cron.job` too, and looked at nothing else.

**Fix.** A publication must have all four actions. pg_cron's tables are not followed. Each run first lists the data, settings and locale that would stay behind, among them an application's own in the server's files, and refuses them unless `--leave-behind` accepts that. `--finish` compares a count and a sum of row hashes of each table, under its locks. The first run and `--finish` also look for each of the old server's objects in the group, and compare its form, its privileges and, within one major version, its expressions.

**Test.** `feed::moving_in::it_tells_a_changed_expression_from_one_that_a_dump_has_rewritten`, `feed::moving_in::it_does_not_finish_while_the_group_lacks_a_schema_change`, `feed::moving_in::it_is_not_complete_while_the_two_sides_differ`, `feed::moving_in::it_names_what_it_would_leave_behind_before_it_starts`, `feed::moving_in::its_advice_gives_the_group_the_old_servers_settings`, `feed::moving_in::it_refuses_a_database_that_sorts_otherwise`, `feed::moving_in::scheduled_jobs_do_not_reach_the_group_while_it_follows`.

**Cost.** Writes stay stopped while both sides read all their rows, at the same time.

**Not taken.** Comparing before writes stop, at a snapshot that both sides share. That would keep the pause short, but would not cover the changes after it. It has since become [an option](../moving-in.md#a-later-major-version). Comparing the exact text of expressions: a dump and a restore can change it, as for `IN` on a `varchar`, so ordinary schemas would be refused. [The group now prints both](move-misses-schema-changes.md).
