# Members archived into an empty mount point, and said that all was well

**State:** mended

**Scripts:** `archive-moves-into-an-empty-mount-point-and-leaves-a-gap.py`

**Found by** an independent test of the operator's tools.

**How it showed.** While the repository's volume was away, each member founded a repository on its own disk, and released the WAL that the real one lacked. No moment of that time could be restored.

**Cause.** A stanza that was missing was taken for a repository that had been put back.

**Fix.** If the repository has no stanza of the group, and its settings name the same place as before, the WAL waits and status warns.

**Test.** `operations::archive_ends::wal_waits_while_the_repository_is_an_empty_mount_point_but_follows_one_that_has_moved`.

**Cost.** An operator who empties a repository must delete a file on each member, which status names. Otherwise the member begins anew only at `queue_max`.

**Limit.** A member that has no stanza yet, or has reached `queue_max`, cannot tell an empty mount point from a new repository. It has no WAL to save then.
