# A group's own backup was refused, and a refused import could not be repeated

**State:** mended

**Scripts:** `backup-that-cannot-be-restored.py`, `refused-import-cannot-be-repeated-on-a-volume.py`

**Found by** an independent test of the operator's tools.

**How it showed.** A superuser had made a function that the group took and its restore did not. And on an empty volume, a second `init` was told that the directory was another group's.

**Cause.** Two obstacles for imports also held for backups. `lost+found` counted as the operator's data, so nothing was cleared away.

**Fix.** Those obstacles hold only for imports, and a `subtype_diff` can no longer be replaced by one in SQL. `lost+found` is passed over.

**Test.** In `operations::import_settings`: `a_backup_is_not_refused_for_what_its_group_took` and `an_import_onto_an_empty_volume_can_be_repeated_after_a_refusal`.

**Cost.** None.
