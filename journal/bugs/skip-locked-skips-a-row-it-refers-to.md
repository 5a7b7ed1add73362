# `SKIP LOCKED` skips a row that its own transaction refers to

**State:** open

**Scripts:** none. It is what remains of [skip-locked-skips-its-own-row](skip-locked-skips-its-own-row.md).

**How it showed.** With locking off, a transaction inserted a booking that refers to a seat. A client of another member then got that seat `FOR UPDATE`, and the first one's `SKIP LOCKED` found nothing.
On PostgreSQL the first would get the seat, and the second would not.

**Cause.** A foreign key's check takes no lock in the group, so [the two locks do not meet](locks-that-do-not-meet.md).

**Tried.** Nothing was built. Doing without the refused lock, as for a row that the transaction has written, would tell two clients that they hold one row, though neither has written it.

**Test.** `open::lock_holders::a_row_that_a_transaction_refers_to_is_taken_from_it_and_skipped`.

**What to avoid.** Lock a row before you refer to it.
