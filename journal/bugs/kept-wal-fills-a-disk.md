# The WAL of a state transfer filled the donor's disk, or the recipient's for good

**State:** mended

**Scripts:** `slow-recipient-fills-its-donors-disk.py` (K274) and `recipient-fills-its-own-disk-and-never-tries-again.py` (K275).

**Found by** an independent test of disks. The two cases of `interlock backup` came from looking for the same mistake.

**How it showed.** Behind a link of 2 MB a second, a newcomer made its donor crash, and all sales stopped. Under load, a recipient stayed `stopped` with 774 MB of its 900 in `incoming/pg_wal`.

**Cause.** The donor looked at its room only between two rounds of WAL, and released nothing during one. Nothing bounded the WAL that was kept for `pg_basebackup`, or a backup onto the member's own volume.
The recipient waited for room that only its next attempt would have freed.

**Fix.**

- One watch covers every temporary physical slot, whatever its holder waits for (`member/src/postgres/kept_wal.rs`). It ends the backend of one that keeps more WAL than the disk has to spare, and then takes a checkpoint.
- The donor releases each segment once it is sent. That also shows that the slot was there while it was read.
- A recipient gives up as soon as the WAL leaves no room for the rest of the files. The supervisor deletes `incoming/pg_wal` after every failed attempt, before it waits for room.
- A backup ends, and removes its files, when it would leave under 96 MB on a volume of the member's.

The archive's queue already went by the free room.

**Test.** Four in `faults::room_for_sales`: `a_donor_gives_up_…`, `a_recipient_frees_…`, `a_backup_that_takes_no_wal_…` and `a_backup_onto_its_members_own_disk_…`. Both scripts pass.

**Cost.** A look at a directory four times a second, and a connection while there is a transfer or a backup.

**Tried and failed.** Deleting the WAL alone. The recipient came back, but spent half a minute on an attempt that could not fit, and missed the script's 100 s.

**Rejected.** To count only the WAL beyond `max_wal_size`, as for a replica. That may be more than the disk has free.

**Not covered.** A copy succeeds only once the WAL of its time fits on the recipient. If it fits so narrowly that replaying it does not, the member waits for room.
A PostgreSQL that has crashed on a full disk still needs 64 MB to start, and so to remove its old WAL.
