# `SKIP LOCKED` skipped a row that its own transaction referred to

**State:** mended

**Scripts:** none. It is what remained of [skip-locked-skips-its-own-row](skip-locked-skips-its-own-row.md).

**How it showed.** With locking off, a transaction inserted a booking that refers to a seat. A client of another member then got that seat `FOR UPDATE`, and the first one's `SKIP LOCKED` found nothing.
On PostgreSQL the first would get the seat, and the second would not.

**Cause.** A foreign key's check takes no lock in the group, so [the two locks do not meet](locks-that-do-not-meet.md).

**Fix.** When `SKIP LOCKED` or `NOWAIT` is refused a row that the transaction has locked on its member, it asks whether that weaker lock is free in the group. If not, PostgreSQL could not be in this state,
and the answer is `40001`. Only one of the two could have committed anyway. If so, the row is skipped, as on PostgreSQL.

**Test.** `transactions::lock_kinds::a_transaction_does_not_skip_a_row_that_it_refers_to`.

**Cost.** A round trip for each such row.

**Rejected.** Doing without the refused lock would tell two clients that they hold one row, though neither has written it.

**Independent attack.** The fix was read, and random schedules with foreign keys ran with locking off. Nothing was found.
