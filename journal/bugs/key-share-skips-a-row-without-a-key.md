# `FOR KEY SHARE SKIP LOCKED` skipped a row without a key that was only being updated

**State:** mended

**Scripts:** none. [Random schedules](../random-schedules.md) found it.

**How it showed.** With locking on, in a table without a unique index or in a row whose unique columns are null. `NOWAIT` failed in the same way.
And a `FOR KEY SHARE` that had waited for such an update got the new values.

**Cause.** Such a row is known by its values, so an update locked it as a delete does.

**Fix.** The update has a mode of its own, which a `FOR KEY SHARE` that cannot wait may pass. The update's commit then waits for that holder, so the row keeps its identity while it is held.
If the updater goes on to delete the row or to lock it `FOR UPDATE`, it does so under the row's first key.

**Test.** The three tests of `transactions::twins` that begin with `key_share`.

**Cost.** That commit [waits where PostgreSQL's does not](rows-without-a-key-wait-needlessly.md), and gets or gives `40P01` if the holder waits for it in turn. `SKIP LOCKED` and `NOWAIT` wait for an update that is
already committing. Such a `FOR KEY SHARE` takes one or two more round trips. The lock protocol has two more modes.

**Independent attack.** Very large updates, old snapshots and rewrites showed [four faults, one of which let two conflicting transactions commit](key-share-misses-a-bulk-delete.md).
The open test that became an ordinary one asks more than it did.
