# A lane's value was used with a later snapshot, and set a version back

**State:** mended

**Scripts:** `lanes/lane-draws-before-its-snapshot-and-sets-a-version-back.py` (K254).

**Found by** an independent review of the design.

**How it showed.** With a full pool, `SET version = nextval(...)` overwrote a committed 3 with 2.

**Cause.** The statement drew in its lane, left it, and queued. Its backend took a new snapshot, and used the old value.

**Fix.** [No statement that reads a table draws in a lane.](lane-draws-before-its-row-lock.md)

**Test.** `transactions::lane_parity::with_a_full_pool`.

**Cost.** As there.
