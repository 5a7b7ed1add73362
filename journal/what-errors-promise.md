# What errors and outcomes promise

Three answers that the documents give a meaning were found to be untrue at times. We then went through every
other error that has a documented meaning.

## `interlock.outcome()` said `aborted` of a booking that was there

**The assumption.** An id held the position at which it was given, and the certifier said `aborted` if it had no
record since then. That takes positions to be unique. They start again from 0 in a restored group, every group has
its own, and a forced recovery uses some a second time. An id with one wrong digit was called `aborted` too.

**Why our checks missed it.** They restored backups, and they asked for outcomes, but never both.

| Option | Verdict |
|---|---|
| Let a restored group count on from the backup's position | Rejected on paper. The old group went on after the backup, so its later positions are used again. It does nothing for other groups' ids. |
| Put the group's id into the transaction's | Covers neither a forced recovery nor a damaged id. |
| A checksum over the id and a *timeline*, which changes at founding and at each forced recovery | Built. An id whose checksum does not fit gets what is on record, or else `unknown`. |

After a forced recovery, `aborted` would have been true of the surviving data. We still say `unknown`, because
the client may have been told that it committed, and we promise that this is final. A loss that the group cannot
see, as after vouching for an old disk, is not covered.

**Cost.** Nothing for a transaction without an id. One with an id has about ten more bytes, and a backend that
gives out ids asks its member for the timeline once a second.

## `53000` followed a statement that had run

**The assumption.** A transaction that waits for a backend has not run. But the same queue holds those that lost
and are to be run again, those that were put off a convoy, a pre-empted transaction that prepares a statement,
and the rest of a query string whose first part has committed. The last was the worst: a client that took
"nothing ran" at its word would have committed the first part twice.

**Why our checks missed it.** The overload tests had no conflicts, and the conflict tests no overload.

**The fix.** `Conversation::shed` decides for all callers. What has run gets `40001`, and the rest of a string
queues again. Letting retries jump the queue was the alternative, but under overload they are the work least
likely to commit. It costs a sale nothing.

## A failed COMMIT left its transaction open

**The assumption.** The gateway took "the last statement that I sent was COMMIT" for "the COMMIT failed". That is
wrong when only the Parse has been sent, or when a pipeline goes on after the COMMIT. It also gave `40001` to a
ROLLBACK. Behind it lay a second assumption: that a transaction can be declared lost before its backend has
answered. One that wrote only temporary tables commits in the backend, and could be told `40001` afterwards.

**Why our checks missed it.** The window is microseconds wide, and the tests' drivers send ROLLBACK after any error.

**The fix.** A pre-emption only interrupts, and the rollback starts from the backend's answer. If the message that
was hit belongs to a COMMIT or ROLLBACK, it is served again by the code that serves transactions which are
already rolled back. The test plays the backend, and tries every pair of messages arrived and messages answered.
It costs a sale a few comparisons, and one more look at the Bind of its COMMIT.

## The other errors

| Code | What we found |
|---|---|
| `25006`, `57P03` | Given only before a write set is proposed, and earlier tries have all had a verdict. One exception is fixed: a `CREATE INDEX CONCURRENTLY` whose last step was refused got `25006`, although its index exists. |
| `40001` | Untrue only in the race above. |
| `08007` | Never retried, alone or in a convoy. It is also given to a rider that was still in line, which is cautious but true. |
| `57014` | A cancel is ignored once the write set has left, and a rider hears of it only if it did not commit. |
| `53300` | Closes a connection between transactions. The documents did not say so, and now do. |
