# An upgrade let in a table that an import refuses, and a key was sold three times

**State:** mended

**Scripts:** none

**Found by** an independent tester of the operator's tools.

**How it showed.** A group that `ed69019` had imported held partitions by the hash of an enum. Its backup was restored without a word, and after `ALTER TYPE ... ADD VALUE` each member took the same key.

**Cause.** [The checks of an import](import-accepts-what-create-refuses.md) did not run on a group's own backup.

**Fix.** They run on a backup from the builds that lacked them, which are those that kept no digest. Other backups are not examined, so that no such check can stand in the way of an ordinary restore.

**Test.** `operations::import::a_backup_from_a_build_that_imported_unchecked_is_held_to_the_rules`.

**Cost.** Such a table or index must be changed under the old build, before the backup is taken. A group that was upgraded before this fix is not examined again.

**Independent attack.** The finder's script passes. An ordinary upgrade of about 310 tables from `ed69019` still works, and so does a second restore.
