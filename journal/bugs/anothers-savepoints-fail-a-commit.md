# Another client's savepoints failed a `COMMIT`

**State:** mended

**Scripts:** `anothers-savepoints-fail-a-commit-that-has-no-rival` (K157).

**Found by:** an independent review of the design.

**How it showed.** While any transaction on a member had over 64 subtransactions, a deferred trigger's update failed its `COMMIT`, and an update in a table without a key its statement. There was no rival, and every retry failed.

**Cause.** Snapshots then list only some subtransactions. The start took every writer since the oldest open transaction for one that had been running.

**Fix.** It looks up the writer's topmost transaction, as PostgreSQL does, and keeps a snapshot registered so that this stays possible.

**Test.** `transactions::unkeyed_rows::the_savepoints_of_a_bystander_make_nobody_a_second_writer`.

**Cost.** A transaction that begins at such a time holds back vacuum on its member until it ends.
