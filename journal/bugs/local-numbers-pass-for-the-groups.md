# One member's numbers pass for the group's

**State:** open

**Scripts:** `stored-transaction-ids-repeat-and-go-backward.py`, `ctid-from-a-function-deletes-another-booking.py` (K22, K23, K27 to K30)

**Found by** an independent review of the documents and the journal.

**How it shows.** An outbox that stored transaction ids missed events. A `ctid` from one member, compared with a function's result on another, deleted the wrong booking. OIDs of new objects and of an older build's types go stale too, and `pg_locks` covers one member.

**Cause.** Each member has its own, and a number that has left the server cannot be recognised.

**Considered.** To check each comparison of two `tid`s, and not only those with a `ctid`, is not built.

**Test.** `open::local_numbers`.
