# An `eject` that was refused or interrupted did harm

**State:** mended

**Scripts:** `refused-eject-deletes-wal-that-waits-for-the-archive.py` (K297), `refused-eject-spoils-the-backup.py` (K298), `interrupted-eject-cannot-be-repeated.py` (K299)

**Found by** an independent test of the operator's tools.

**How it showed.** After a refusal a member's last sale was in no stanza, and `init --from` no longer took a backup. After Ctrl-C, `eject` said that the member "was not shut down".

**Cause.** The rehearsal runs PostgreSQL on the source. It did so without `archive_mode`, and after it neither a manifest nor a seal fits.

**Fix.** `eject` leaves a mark once the files are checked, and before PostgreSQL first runs. The next run goes on from that. A refusal writes a new manifest or seal, and then removes the mark. The mark names the inode of `PG_VERSION`, so it vouches for no copy. A member that archives is rehearsed with `archive_mode`.

**Test.** `operations::eject_refusals`, which also kills `eject` at each run of PostgreSQL.

**Cost.** A refusal reads a backup a second time.

**Rejected.** Rehearsing on a copy of the catalogs alone. Their files cannot be told from the tables' without reading them, once `VACUUM FULL` has run.
