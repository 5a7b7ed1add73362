# A restore of a stopped member lost its settings, and the commits that were only in its log

**State:** mended

**Scripts:** `restore-of-a-stopped-member-drops-its-settings.py`

**Found by** an independent test of the operator's tools. It saw the settings, and the commits by reading.

**How it showed.** The guide says to copy the data directory of a member that has no majority. `init --from` refused that copy, and took the `pg` in it without a word. The new group was in UTC, and would lack whatever the member had not applied.

**Cause.** Every source with our extension was taken for the work of `interlock backup`, which passes a barrier and notes the settings.

**Fix.** A member's directory is known by its label, whichever of the two is named. Its settings come from `etc`. Its log is certified from the checkpoint to the very end, without changing it, and a commit past the database's position refuses the restore.
A log that cannot be read gets a note.

**Options.** To apply those commits takes a running member, which `recover` gives. A damaged or missing log is no reason to refuse, since the database is then the best that is left.

**Test.** `operations::import_settings::a_restore_of_a_stopped_member_…`.

**Cost.** The log since the last checkpoint is read once.
