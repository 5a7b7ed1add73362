# A restore took an incomplete copy without a word

**State:** mended

**Scripts:** `restore-takes-a-copy-that-lacks-its-last-log-file.py`, `restore-takes-a-torn-copy-that-lacks-its-label.py`, `restore-drops-the-settings-of-a-backup-unawares.py`

**Found by** two independent tests of [the last fix](restore-takes-a-half-copied-member.md).

**How it showed.** A copy of a member lacked its log's last file, and the new group had 0 of 60 sales. A torn `pg` without its `member.toml` gave 580 of 5,000 rows. A backup without `postgresql.auto.conf` changed the time zone.

**Cause.** `init` checked the proof that a copy had, and took a missing proof for a good one. It never read the receipt.

**Fix.** Each kind of source must show that it is whole (`setup/copy`). Otherwise it is refused with every cause, until the file `accept-copy` is in it. The causes are then printed as notes.

| Source | Its proof |
|---|---|
| A member's data directory | Its seal, a readable log that reaches its receipt, and its settings file |
| A backup, also of a plain server | Its manifest, and `postgresql.auto.conf` if it had one. `pg_verifybackup` passes over that file. |
| A group's database by itself | None |

A restore from an archive has pgBackRest's checksums, and checks its position. But its backups had no settings at all, so the time zone changed there too. Each now has them in an annotation.

**Test.** `operations::incomplete_copies`, and `operations::archive::a_restore_keeps_the_time_zone_that_its_group_had`.

**Cost.** A member whose `log` was renamed on purpose, a bare `pg`, and a backup on which a server has run now take `accept-copy`, where they got a note. Three tests that make such copies now create that file.

**Wrong guess.** That every group's backup has `postgresql.auto.conf`. The stored one of format 4 has none, so it is demanded from format 7 on.

**Limit.** A plain server's own directory holds no proof beyond its clean shutdown. Refusing it would refuse the ordinary import; a `pg_basebackup` is checked. [Its files' lengths](import-takes-a-short-copy-of-a-server.md) and [a member's settings](eject-takes-copies-that-init-refuses.md) have since got checks.
