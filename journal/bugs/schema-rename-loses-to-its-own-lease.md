# The renaming of a schema lost to its own draw from a sequence

**State:** mended

**Scripts:** `seq-schema-rename-loses-to-its-own-lease.py`

**Found by** an independent tester of the fix of [draws after a rename](rename-lets-a-rollback-take-back-a-draw.md).

**How it showed.** `BEGIN; INSERT INTO s.t DEFAULT VALUES; ALTER SCHEMA s RENAME TO n; COMMIT` got `40001` with no other client, whenever its draw took a lease. With a `setval` it did so every time.
The bug is older than that fix, which had extended it to a swap of two schemas.

**Cause.** A transaction that renames a schema and has used one of its tables claims the whole table, from its snapshot. It did the same for a sequence. But its own lease or `setval` commits apart, after that snapshot.

**Fix.** That claim is not made for a sequence, which has no claims on rows (`claims::before_commit`). One that the transaction drew from a copy is still claimed under both names, as it holds its lock.

**Test.** In `data::sequences`: `the_renaming_of_a_schema_does_not_lose_to_its_own_draw_or_setval`, which failed before, and `a_draw_after_the_renaming_of_its_schema_is_not_repeated_under_the_old_name`, for what must still hold.

**Cost.** None is known.

**Independent attack.** An independent tester raced 177 transactions that renamed a schema and drew from or set its sequence against another member's sales, `RESTART` or `setval` under a table lock, with one member 15 ms away and locking on in 83. No committed number repeated, and the members' sequences agreed. The finder's script passes.
