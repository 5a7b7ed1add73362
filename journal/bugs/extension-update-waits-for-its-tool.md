# An extension's update waited for its own migration tool

**State:** mended

**Scripts:** `extension-update-hangs-under-a-migration-lock.py`

**Found by** an independent test of [the locks for schema claims](../locks-for-schema-claims.md), which caused it.

**How it showed.** One connection held the table of versions in `SHARE UPDATE EXCLUSIVE` mode until another had updated an extension. Neither ended.

**Cause.** The update locks every table `EXCLUSIVE`, to wait for those who write or lock rows. No mode of PostgreSQL's waits for just those.

**Fix.** The group has such a mode, `AllRows`. A deputy holds it as `EXCLUSIVE`, and counts no holder of `SHARE UPDATE EXCLUSIVE` as a user.

**Options.** To leave such a table out would fail the `COMMIT`s of its writers.

**Cost.** One more mode in the messages of format 9.

**Test.** `ddl::commits::an_update_of_an_extension_passes_its_migration_tools_lock`.

**Independent attack.** The two locks passed each other, but their claims did not, so if the tool also wrote, the second `COMMIT` failed (`extension-update-fails-a-commit-beside-a-weak-lock.py`).
That mode now claims only its own key, which strong locks claim too. Test: `an_update_of_an_extension_and_a_tool_that_writes_under_its_lock_both_commit`.
