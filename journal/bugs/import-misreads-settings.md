# An import or a restore ran by other settings than its source

**State:** mended

**Scripts:** `import-ignores-a-missing-include-and-reads-dates-wrongly.py`, `import-takes-settings-from-a-hidden-file.py`, `restore-drops-the-groups-isolation-mode.py`, `restore-is-refused-for-an-imported-servers-old-settings.py` (K184, K185, K186, K191)

**Found by** an independent test of backups, imports and upgrades.

**How it showed.** Without its `conf.d`, a copy read 1 February as 2 January. A hidden file's settings were taken. A restored group had lost `interlock.optimistic`. An imported group's backup was refused for a line that had never been in force.

**Cause.** The reader passed over what it could not read, and took every `*.conf`. None of our own settings was carried. A backup was judged before it was known to be one.

**Fix.** An include that cannot be read refuses the import, and a missing `include_if_exists` gets a note. Hidden files and directories are skipped. Our settings that change a statement's result go with a backup. The settings are judged once the database has said what it is.

**Test.** Four tests in `operations::import_settings`.

**Cost.** A refusal over settings comes after the copy. Backups by earlier builds still lack our settings.
