# `eject` took copies that `init --from` refuses

**State:** mended

**Scripts:** `eject-takes-an-incomplete-backup-and-loses-bookings.py` (K292), `eject-takes-copies-that-init-refuses.py` (K293)

**Found by** an independent test of the operator's tools, and a review of the design.

**How it showed.** A backup with a table cut short gave 5,040 of 10,000 bookings, and lost its manifest. A lagging member's bare `pg` gave 4 of 200. A backup without its settings changed the time zone.

**Cause.** Each command judged a copy by itself, and `eject` was never told of [the mends to `init`](restore-takes-an-incomplete-copy.md).

**Fix.** Both need a `CheckedCopy`, which only `setup/copy` can make. `eject`'s own checks are deleted. A member's settings files now have a first and a last line, so one that is cut short is doubted too (a half of K209).

**Test.** `operations::damaged_copies` gives 18 damaged copies to both commands.

**Cost.** `eject` reads all of a backup. One on which a server has run now takes `--accept-loss`, so the test of `DROP EXTENSION` on a backup expects that refusal first.
