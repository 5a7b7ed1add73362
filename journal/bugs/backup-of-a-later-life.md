# A successful backup lacked an acknowledged sale

**State:** mended

**Scripts:** `backup-lacks-a-commit-after-its-member-restarted.py` (K178)

**Found by** an independent test of backups, imports and upgrades.

**How it showed.** The command was paused after its member had caught up. The member crashed, and came back cut off. The backup had 29 of 30 sales. By reading, a backup that was killed after its last file also restored without its settings.

**Cause.** Nothing tied the copy to the PostgreSQL that had caught up. And the settings were written into a directory that already passed for a backup.

**Fix.** The backup fails, and is removed, unless the same postmaster runs before and after. It is made in a subdirectory, and a restore refuses a directory that still has that.

**Options.** Catching up again after the copy would prove nothing about the copy.

**Test.** `operations::backups`.

**Cost.** A backup must be repeated if its member restarts just after the copy.
