# After an import, dates, searches and fares meant something else

**State:** mended

**Scripts:** `import-swaps-day-and-month.py`, `import-changes-the-search-language.py`, `import-reads-another-servers-settings.py`, `member-without-the-imported-locale-misreads-fares.py`

**Found by** an independent test of the operator's tools.

**How it showed.** 1 February became 2 January, a search missed passengers, and one member stored 1249.00 for 12,49.

**Cause.** A stored `DateStyle` of one half took the other from the member. A setting that the files left out got the member's default, and not PostgreSQL's. The path in `postmaster.opts` was read on whatever machine `init` ran. PostgreSQL only warns of a stored locale that it lacks.

**Fix.** Stored styles are completed with the server's. The search configuration starts as `simple`. The copy's own `postgresql.conf` is used if the other file is missing or newer than the shutdown; otherwise the two must agree. Octal escapes are read, and `timezone = localtime` is refused.
A member tries each stored locale and time zone before it serves.

**Options.** Always preferring the copy's file would be wrong for a container, whose data directory has the unused one from `initdb`.

**Test.** In `operations::import_settings`: `an_import_keeps_what_the_settings_left_to_a_default`, `a_file_that_may_be_another_servers_…`, `a_member_that_lacks_the_locale_…` and `the_time_zone_of_one_machine_…`.

**Cost.** A member that lacks such a locale stays `stopped`, where it used to serve.
