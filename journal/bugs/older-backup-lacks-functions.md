# A group that was restored from an older build's backup lacked two of its functions

**State:** mended

**Scripts:** none; found by comparing the scripts of the two builds

**How it showed.** The group came online without `interlock.waits` and `interlock.let_pass`, which a member calls to find and resolve waits in its PostgreSQL. No release had this bug.

**Cause.** They were added to the script that only a new database runs.

**Fix.** They are among the additions that a member makes to an older database (`member/src/additions.rs`).

**Test.** `operations::import::a_backup_from_an_older_build_gets_the_objects_that_it_lacks`.

**Cost.** None.

**Also tried,** with a real group of `ed69019`. The new build refuses its data directory, names both formats, and changes no file. With an empty disk it is refused by the old members,
whose logs name both versions of the protocol. Its own log says only that it waits for a donor.

**Independent attack.** The scripts of `ed69019` and of today were compared once more. Nothing else is missing.
